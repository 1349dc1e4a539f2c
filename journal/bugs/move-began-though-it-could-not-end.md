# A move began though it could not end

Status: fixed

**Found by** model testers, before the seats were released.

| How it showed | Cause |
|---|---|
| With the only gateway down, `move` ousted the old holder and then gave up | A move settles only once a gateway knows of it |
| One edit of two entries took the group down | The primary began both moves in one turn, while the first one's old holder still seemed to count |
| So did a backup that restarted with its two peers in another order | The primary gave a seat its own name and address. Only the command checked for that |

**Fix.** One function says why a move may not begin, for the command and for an edit alike, and it knows these three reasons.

**Tests.** `test_a_move_does_not_begin_while_no_gateway_could_know_of_it` in `tests/cluster/test_move.py`. `test_one_edit_of_two_entries_moves_one_seat_at_a_time` and `test_a_file_with_two_peers_in_another_order_moves_nothing` in `tests/cluster/test_seats.py`.
