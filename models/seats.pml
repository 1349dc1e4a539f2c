/* A seat moves to another machine (src/replica/group/seating.h, src/gateway/fence.h). Its new holder
 * starts as a replica with an empty disk. The old holder may never learn of it, and run on for ever.
 *
 * Claim: gateways never show two histories, and no move is both settled and withdrawn.
 *
 * Elections, commits and the restart rule are those of restart.pml with WRITE_AT_ONCE. Any message
 * may be late for ever, so every partition is covered. A replica may restart with a disk from before
 * the move, and with POWER_LOSS all restart. A gateway restarts with a file that is as old, and a
 * lease lasts until it does.
 *
 * The rules:
 *   1. Each node keeps the latest that it has heard of each seat. It hears a peer's or a gateway's
 *      seats before it weighs their vote, testimony, grant or stamp. Entries may overtake them.
 *   2. Two replicas link only if each has a settled seat that names the other.
 *   3. A leader that stays writes a draft. A leader approves it once the other that stays follows it,
 *      counts, and has stored both the draft and the log as it then ended, and once the report of a
 *      gateway that is not new has named it.
 *   4. With WITHDRAW, either that stays may reject a draft at any time. An approval prevails over that.
 *      Only those two pass a ruling on. A draft is forgotten at a restart, and by a leader that resigns.
 *   5. Either carries a ruling out once both have stored it: the seat is settled, or goes back.
 *   6. A replica that finds its own seat changed starts again. If another has held it meanwhile, it is
 *      no witness until it counts.
 *
 * With DEAD, a replica that does not lead settles the seat by itself, on the operator's word. That is
 * also what happens when a new machine answers at the old address. The claim then needs SOUND_DISKS,
 * since the seat's own disk is lost already. It also needs gateways that do not restart, or with
 * NEW_FILE that no longer reach the old holder when they do, or with STORED_SEATS that have had the time
 * to store the move.
 *
 * SECOND adds a move before, during or after the first: of OTHER_SEAT, of the SAME_SEAT to a fifth
 * machine, or BACK to the first one. With SEAL, replica 1 stops cleanly, and its disk may later go back
 * to that moment.
 *
 * With RETURN, the newcomer dies, its seat goes back on the operator's word, and a disk is emptied. With
 * NEW_GATEWAY, the second gateway carries output once the newcomer counts, and neither the old holder
 * nor an old disk knows of it until a peer says so. With OLD_STAYER, only a replica that stays and knows of the move restarts,
 * and its disk is old.
 *
 * Left out: commands' replies; the stall at an entry that a gateway knows and the log lacks; and
 * holders' ids, since each machine here has one address and one disk.
 *
 * Broken variants:
 *   BY_FILE       release 0.6.0: each node is given the file at any time, or never
 *   ONE_STAYER    a draft is settled though only the leader has stored it
 *   ONE_LAGS      or though the other lacks an entry that the old holder has
 *   IDLE_STAYER   or though the other does not count
 *   NO_REPORT     or though no gateway knows of it
 *   MUTE_PEER     a peer testifies without passing its seats on
 *   MUTE_GATEWAY  a gateway does
 *   DEAF_GATEWAY  a gateway takes a grant or a stamp without its seats
 *   AT_ONCE       an approval is carried out though only the leader has it
 *   LATE_VETO     a rejection prevails over an approval
 *   ANY_GATEWAY   a new gateway's report is enough
 *   STILL_WHOLE   a holder whose seat comes back is a witness as before
 * With REACH the search fails once the last newcomer has led and been passed, to show that it can. With
 * RESUME it fails once output passes after every node has lost power while a draft had no ruling. That
 * takes WITHDRAW.
 */
#ifndef LENGTH
#define LENGTH 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef ERAS
#define ERAS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef GATEWAYS
#define GATEWAYS 1
#endif
#ifndef GATEWAY_RESTARTS
#define GATEWAY_RESTARTS 0
#endif

#define OTHER_SEAT 1
#define SAME_SEAT 2
#define BACK 3
#ifdef RETURN
#define SECOND BACK
#endif
#ifndef SECOND
#define MACHINES 4
#define SECOND_SEAT 2
#elif SECOND == BACK
#define MACHINES 4
#define SECOND_SEAT 2
#define SECOND_PLACE 2
#else
#define MACHINES 5
#define SECOND_SEAT SECOND
#define SECOND_PLACE 4
#endif

#define ERA 15
#define FIRST 3 /* The epoch in which replica 0 leads, with all of its log committed. */
#define era_of(e) ((e) - (e) % ERA)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
/* A log has a byte for each entry: its epoch, and which life of that seat logged it. */
#define prefix(log, n) ((log) & ((1 << 8 * (n)) - 1))
#define size(log) ((log) >> 8 -> 2 : ((log) -> 1 : 0))
#define epoch_at(log, n) ((((log) << 8 >> 8 * (n)) & 255) / 8)
#define extends(long, short) (prefix(long, size(short)) == (short))
#define shared(a, b) (prefix(a ^ b, 1) -> 0 : (a ^ b -> 1 : 2))
#define matched(r, p) min(shared(log[r], log[p]), size(log[r]))
#define position(r, n) (epoch_at(log[r], n) * 4 + (n))
#define last(r) position(r, size(log[r]))
#define committed(r) max(max(acks[(r) * 3], acks[(r) * 3 + 1]), acks[(r) * 3 + 2])
#define has_committed(r) (role[r] == LEADER && (committed(r) > 0 || epoch[r] == FIRST))
#define counts(r) (recovered[r] && era_of(epoch[r]) <= vouched[r])
#define follows(r, p) (role[p] == LEADER && epoch[p] == epoch[r])

/* A seat is a byte: its moves, its stage, and its place. Nodes are the machines, and then
 * the gateways. */
#define MOVE 64
#define PLACES 8
#ifdef LATE_VETO
#define APPROVED 8
#define REJECTED 16
#else
#define REJECTED 8
#define APPROVED 16
#endif
#define SETTLED 32
#define seat_of(r) ((r) < 3 -> (r) : ((r) == 3 -> 2 : SECOND_SEAT))
#define view(n, s) seats[(n) * 3 + (s)]
#define gateway(g) (MACHINES + (g))
#define RULING 24
#define stage(n, s) (view(n, s) & (SETTLED | RULING))
#define has_ruling(n, s) (view(n, s) & RULING)
/* What `n` takes from `m` of seat `s`. Only a replica that stays keeps a ruling. */
#define told(n, m, s) (view(m, s) & kept[(n) * 3 + (s)])
#define places(n, r) (view(n, seat_of(r)) % PLACES == (r))
#define admits(n, r) (view(n, seat_of(r)) % MOVE == SETTLED + (r))
#define agree_on(r, p, s) (view(r, s) == view(p, s))
#define linked(r, p) \
  (admits(r, p) && admits(p, r) && agree_on(r, p, seat_of(r)) && agree_on(r, p, seat_of(p)))
#define is_behind(n, m) (view(n, 1) < told(n, m, 1) || view(n, 2) < told(n, m, 2))
#define is_displaced(n, r) (view(n, seat_of(r)) > view(r, seat_of(r)) && !places(n, r))
#define at_gateway(g, r) (reaches(g, r) && admits(r, r) && places(gateway(g), r))
#define third(r, p) (3 - seat_of(r) - seat_of(p))
#define is_draft(r, s) (stage(r, s) == 0)
#define has_draft(r) (is_draft(r, 1) || is_draft(r, 2))
#define draft_of(r) (is_draft(r, 1) -> 1 : 2)
#define is_started(r) admits(r, r)
#define is_gone(r) (view(r, 2) == 0)
/* A holder that learns of its own displacement only falls silent, unless its seat comes back. */
#if defined(WITHDRAW) || defined(SECOND) && SECOND == BACK
#define matters(r, p) true
#else
#define matters(r, p) places(p, r)
#endif

#ifdef BY_FILE
#define MUTE_PEER
#define MUTE_GATEWAY
#define DEAF_GATEWAY
#endif
#ifdef MUTE_PEER
#define heeds(r, p) true
#else
#define heeds(r, p) (!is_behind(r, p))
#endif
#ifdef MUTE_GATEWAY
#define testifies(g, r) (gateway_witness[g] && at_gateway(g, r))
#else
#define testifies(g, r) (gateway_witness[g] && at_gateway(g, r) && !is_behind(r, gateway(g)))
#endif
#ifdef DEAF_GATEWAY
#define is_heard(g, r) at_gateway(g, r)
#else
#define is_heard(g, r) (at_gateway(g, r) && !is_behind(gateway(g), r))
#endif
#define LAST (GATEWAYS - 1)
#ifdef NEW_GATEWAY
#define last_of(r) (knows_one_gateway[r] -> 0 : LAST)
#define may_carry(g) ((g) == 0 || !is_empty[3])
#define reaches(g, r) ((g) == 0 || (r) != 2)
#else
#define last_of(r) LAST
#define may_carry(g) true
#define reaches(g, r) true
#endif
#if defined(NEW_GATEWAY) && !defined(ANY_GATEWAY)
#define may_know(g) ((g) == 0)
#else
#define may_know(g) true
#endif
#define all_testify(r) (testifies(0, r) && testifies(last_of(r), r))
#define gateways_epoch(r) max(gateway_epoch[0], gateway_epoch[last_of(r)])

#define FOLLOWER 0
#define CANDIDATE 1
#define VOTED_FOR 2 /* A vote is on its way to it. */
#define LEADER 3
/* What a leader has seen of its draft. The news may be stale by the time that it acts. */
#define STORED 1
#define REPORTED 2
#define LEASE 7

/* Only a leader can break the claim, so the search ends when there can be none. */
#define may_be_led \
  (elections < ELECTIONS || role[0] || role[1] || role[2] || role[3] || role[MACHINES - 1])

#if LENGTH == 1
byte log[MACHINES], shown;
#else
int log[MACHINES], shown;
#endif
byte epoch[MACHINES], role[MACHINES], floor[MACHINES], vouched[MACHINES], wanted[MACHINES];
byte heard[MACHINES]; /* Which seats have testified, as bits. */
byte acks[MACHINES * 3], seats[(MACHINES + GATEWAYS) * 3];
byte owed[MACHINES]; /* One more than the size of a leader's log when it first saw the draft. */
byte seen[MACHINES];
bool recovered[MACHINES], is_empty[MACHINES];
byte gateway_epoch[GATEWAYS] = FIRST, gateway_stamp[GATEWAYS], gateway_grants[GATEWAYS] = LEASE;
bool gateway_witness[GATEWAYS] = true;
byte elections, restarts, gateway_restarts, ordered;
#ifdef NEW_GATEWAY
bool knows_one_gateway[MACHINES];
#endif
#ifdef WITHDRAW
byte decided;
#endif
#ifdef RESUME
bool was_cut_short;
#endif
#ifdef SEAL
#define SEALER 1
int sealed_log;
byte keeper, sealed_epoch, sealed_floor, sealed_seat;
bool has_seal;
byte lives_met; /* Of the sealer's since, by its keeper. Two stands for any that void the seal. */
#endif
hidden byte value, each, kept[(MACHINES + GATEWAYS) * 3];

inline resign(r) {
  role[r] = FOLLOWER;
  acks[r * 3] = 0; acks[r * 3 + 1] = 0; acks[r * 3 + 2] = 0;
  owed[r] = 0; seen[r] = 0
}

inline adopt(r, e) {
  if
  :: e > epoch[r] -> epoch[r] = e; resign(r)
  :: else
  fi
}

inline restart(r) {
  resign(r);
  /* Only an era is sure to have reached the disk, the epochs of entries, and a borrowed floor. */
  epoch[r] = max(era_of(epoch[r]), last(r) / 4);
  heard[r] = 0; wanted[r] = 0; vouched[r] = 0;
  floor[r] = (r < 3 -> 0 : floor[r]);
#ifdef SEAL
  lives_met = (r == keeper || (r == SEALER && lives_met) -> 2 : lives_met);
  has_seal = has_seal && r != SEALER;
#endif
  recovered[r] = false
}

inline note_draft(r) {
  owed[r] = (role[r] == LEADER && has_draft(r) -> size(log[r]) + 1 : 0);
  seen[r] = 0
}

/* The links to that seat break. */
inline set_seat(r, s, to) {
  view(r, s) = to;
  heard[r] = heard[r] & ~(1 << s);
  note_draft(r);
  if
  :: s == seat_of(r) ->
#if defined(RETURN) && !defined(STILL_WHOLE)
     is_empty[r] = is_empty[r] || (r == 2 && admits(r, r));
#endif
     restart(r)
  :: else
  fi
}

inline learn(r, from) {
  for (each : 1 .. 2) {
    if
    :: told(r, from, each) > view(r, each) -> set_seat(r, each, told(r, from, each))
    :: else
    fi
  };
  skip
}

inline decide(ruling) {
#ifdef WITHDRAW
  assert(decided == 0 || decided == ruling);
  decided = ruling
#else
  skip
#endif
}

inline write_move(r, s, place, state) {
  value = view(r, s) - view(r, s) % MOVE + MOVE + state + place;
  set_seat(r, s, value)
}

inline recover(r, reported) {
  recovered[r] = true;
  is_empty[r] = false;
  heard[r] = 0; wanted[r] = 0;
  floor[r] = (reported > last(r) -> reported : 0)
}

inline answer(r, p) {
  value = matched(r, p);
  if
  :: counts(r) && epoch_at(log[p], value) == epoch[p] -> acks[p * 3 + seat_of(r)] = value
  :: else
  fi
}

inline restart_gateway(g) {
  gateway_epoch[g] = 0; gateway_stamp[g] = 0; gateway_grants[g] = 0;
  gateway_witness[g] = false;
#if defined(STORED_SEATS)
  /* It keeps a seat that has settled, and may lose what it heard of one that has not. */
  view(gateway(g), 2) = (admits(gateway(g), 3) -> view(gateway(g), 2) : SETTLED + 2)
#elif defined(NEW_FILE) || defined(BY_FILE)
  /* It reaches the new place, and knows no more than that. */
  view(gateway(g), 2) = (ordered || places(gateway(g), 3) -> SETTLED + 3 : SETTLED + 2)
#else
  view(gateway(g), 1) = SETTLED + 1;
  view(gateway(g), 2) = SETTLED + 2
#endif
}

inline forget_draft(r) {
#ifdef WITHDRAW
  view(r, 2) = (r < 3 && is_draft(r, 2) -> SETTLED + 2 : view(r, 2))
#else
  skip
#endif
}

inline crash(r) {
  restarts++;
#ifdef RESUME
  was_cut_short = is_draft(0, 2) && is_draft(1, 2);
  restart_gateway(0);
#endif
#ifdef POWER_LOSS
  for (each : 0 .. MACHINES - 1) { restart(each); forget_draft(each) };
  skip
#else
  restart(r);
  forget_draft(r)
#endif
}

#ifdef SEAL
inline start_from_seal() {
  restarts++;
  restart(SEALER);
  log[SEALER] = sealed_log;
  epoch[SEALER] = sealed_epoch;
  floor[SEALER] = sealed_floor;
  view(SEALER, 2) = sealed_seat;
  has_seal = true
}
#define may_crash (restarts > 0 && restarts < RESTARTS)
#else
#define may_crash (restarts < RESTARTS)
#endif
#ifdef RETURN
#define may_restart(r) false
#define may_age(r) ((r) < 2 && ordered == 3)
#elif defined(NEW_GATEWAY)
#define may_restart(r) false
#define may_age(r) ((r) < 2 && shown && !is_empty[3])
#elif defined(OLD_STAYER)
#define may_restart(r) false
#define may_age(r) ((r) < 2 && view(r, 2) >= MOVE)
#else
#define may_restart(r) is_started(r)
#define may_age(r) is_started(r)
#endif

#ifdef DEAD
#define may_move(r, s) (role[r] != LEADER && seat_of(r) != (s) && is_started(r))
#define AT_FIRST SETTLED
#else
#define may_move(r, s) (role[r] == LEADER && seat_of(r) != (s))
#define AT_FIRST 0
#endif

/* What `r` does alone, or with all gateways. */
inline replica(r) {
  if
  :: d_step { /* Stands. */
      counts(r) && last(r) >= floor[r] && elections < ELECTIONS ->
      elections++;
      value = epoch[r] + 1 + (seat_of(r) + 3 - (epoch[r] + 1) % 3) % 3;
      adopt(r, value);
      role[r] = CANDIDATE
    }
  :: d_step { role[r] == VOTED_FOR && counts(r) -> role[r] = LEADER; note_draft(r) }
  :: d_step { /* Logs an entry. */
      role[r] == LEADER && size(log[r]) < LENGTH ->
      log[r] = log[r] | (epoch[r] * 8 + max(r, 2) * 2 - 4 + restarts % 2) << 8 * size(log[r])
    }
#ifdef BY_FILE
  :: d_step { r < 2 && !places(r, 3) -> write_move(r, 2, 3, SETTLED) }
#else
  :: d_step { may_move(r, 2) && (ordered & 1) == 0 -> ordered++; write_move(r, 2, 3, AT_FIRST) }
#endif
#ifdef RETURN
  :: d_step {
      r < 2 && role[r] != LEADER && ordered == 1 && admits(r, 3) ->
      ordered = 3;
      restart(3);
      view(3, 2) = 0; /* It never starts again. */
      write_move(r, 2, 2, SETTLED)
    }
#elif defined(SECOND)
  :: d_step {
      may_move(r, SECOND_SEAT) && ordered < 2 && stage(r, SECOND_SEAT) == SETTLED &&
      !places(r, SECOND_PLACE) ->
      ordered = ordered + 2;
      write_move(r, SECOND_SEAT, SECOND_PLACE, AT_FIRST)
    }
#endif
  :: d_step { /* Approves the draft. */
#ifdef NO_REPORT
      seen[r] & STORED ->
#else
      seen[r] == STORED + REPORTED ->
#endif
      each = draft_of(r);
#ifdef AT_ONCE
      decide(APPROVED);
      value = view(r, each) + SETTLED;
#else
      value = view(r, each) + APPROVED;
#endif
      set_seat(r, each, value)
    }
#ifdef WITHDRAW
  :: d_step { owed[r] -> resign(r); forget_draft(r) }
  :: d_step { /* Rejects it. */
      r < 2 && is_draft(r, 2) ->
      value = view(r, 2) + REJECTED;
      set_seat(r, 2, value)
    }
#endif
#ifdef SEAL
  :: atomic { /* Stops cleanly, and starts again. */
      r == SEALER && restarts == 0 && counts(r) ->
      if :: keeper = 0 :: linked(r, 2) -> keeper = 2 fi;
      d_step {
        sealed_log = log[r]; sealed_epoch = epoch[r]; sealed_floor = floor[r];
        sealed_seat = view(r, 2);
        start_from_seal()
      }
    }
  :: d_step { r == SEALER && may_crash -> start_from_seal() }
#else
  :: d_step { may_crash && may_restart(r) -> crash(r) }
#ifndef SOUND_DISKS
  :: d_step { /* Returns with an old disk. */
      may_crash && may_age(r) ->
      epoch[r] = 0; log[r] = 0; floor[r] = 0;
#ifdef RETURN
      is_empty[r] = true;
#endif
#ifdef NEW_GATEWAY
      knows_one_gateway[r] = r < 3;
#endif
      view(r, 1) = (r < 3 -> SETTLED + 1 : view(r, 1));
      view(r, 2) = (r < 3 -> SETTLED + 2 : view(r, 2));
      crash(r)
    }
#endif
#endif
  :: d_step { /* Both peers have testified. */
      !recovered[r] && (heard[r] | (1 << seat_of(r))) == 7 ->
      value = floor[r];
      recover(r, value)
    }
  :: d_step { /* One peer and every gateway have: it chooses an era. */
      !counts(r) && (recovered[r] || heard[r] != 0) && all_testify(r) && wanted[r] == 0 &&
      era_of(max(epoch[r], gateways_epoch(r))) + ERA < ERAS * ERA ->
      value = gateways_epoch(r);
      adopt(r, value);
      wanted[r] = era_of(epoch[r]) + ERA
    }
  :: d_step { /* The gateways have fenced off everything before that. */
      wanted[r] != 0 && all_testify(r) && (recovered[r] || heard[r] != 0) &&
      min(gateway_epoch[0], gateway_epoch[last_of(r)]) > wanted[r] ->
      vouched[r] = max(vouched[r], era_of(wanted[r]));
      value = gateways_epoch(r);
      adopt(r, value);
      value = max(gateway_stamp[0], gateway_stamp[last_of(r)]);
      recover(r, value)
    }
  fi
}

/* What passes between `r` and one gateway. */
inline contact(r, g) {
  if
#ifndef BY_FILE
  :: d_step { /* The gateway learns of seats. Its own file may lead it to a newcomer. */
      is_started(r) && !is_displaced(gateway(g), r) && is_behind(gateway(g), r) ->
      for (each : 1 .. 2) {
        if
        :: told(gateway(g), r, each) > view(gateway(g), each) ->
           view(gateway(g), each) = told(gateway(g), r, each);
           gateway_grants[g] = (gateway_grants[g] == 1 << each -> 0 : gateway_grants[g])
        :: else
        fi
      };
      skip
    }
  :: d_step { at_gateway(g, r) && is_behind(r, gateway(g)) -> learn(r, gateway(g)) }
#endif
  :: d_step { /* The gateway hears a grant. Two from replicas that count make a lease. */
      (epoch[r] > gateway_epoch[g] || (counts(r) && (gateway_grants[g] & 1 << seat_of(r)) == 0)) &&
      is_heard(g, r) ->
      gateway_epoch[g] = max(gateway_epoch[g], epoch[r]);
      if
      :: counts(r) ->
         gateway_grants[g] = (gateway_grants[g] & ~(1 << seat_of(r)) -> LEASE : 1 << seat_of(r))
      :: else
      fi
    }
  :: d_step { /* Stamps the gateway, and sends output through it. */
      has_committed(r) && is_heard(g, r) && epoch[r] >= gateway_epoch[g] && may_carry(g) &&
      gateway_grants[g] == LEASE ->
      value = committed(r);
      assert(extends(prefix(log[r], value), shown) || extends(shown, prefix(log[r], value)));
#ifdef REACH
      assert(r != MACHINES - 1);
#endif
#ifdef RESUME
      assert(!was_cut_short);
#endif
      shown = (value > size(shown) -> prefix(log[r], value) : shown);
      gateway_epoch[g] = epoch[r];
      gateway_stamp[g] = max(gateway_stamp[g], position(r, value));
      gateway_witness[g] = true
    }
  :: d_step { /* Its report names the draft. */
      owed[r] && (seen[r] & REPORTED) == 0 && at_gateway(g, r) && agree_on(r, gateway(g), draft_of(r)) &&
      !is_behind(r, gateway(g)) && may_know(g) ->
      seen[r] = seen[r] | REPORTED
    }
#ifdef SEAL
  :: d_step { /* The keeper has met no life since the seal but this one. */
      r == SEALER && !recovered[r] && has_seal && lives_met == 1 && heard[r] & (1 << keeper) &&
      linked(r, keeper) && testifies(g, r) &&
      era_of(max(epoch[r], gateway_epoch[g])) <= era_of(sealed_epoch) ->
      vouched[r] = max(vouched[r], era_of(sealed_epoch));
      value = floor[r];
      recover(r, value)
    }
#endif
  fi
}

/* What `r` does on hearing from `p`. */
inline link(r, p) {
  if
#ifndef BY_FILE
  :: d_step { /* Either has dialled the other. A draft means nothing to a newcomer. */
      is_started(p) && is_behind(r, p) && !is_displaced(r, p) && !is_gone(r) &&
      (admits(p, r) || (is_started(r) && places(r, p) && matters(r, p))) ->
      learn(r, p)
    }
#endif
  :: d_step { linked(r, p) && epoch[p] > epoch[r] && heeds(r, p) -> adopt(r, epoch[p]) }
  :: d_step { /* Votes. */
      linked(r, p) && role[p] == CANDIDATE && epoch[p] >= epoch[r] &&
      last(p) >= max(last(r), floor[r]) && counts(r) && era_of(epoch[p]) == era_of(epoch[r]) &&
      heeds(r, p) && heeds(p, r) ->
      adopt(r, epoch[p]);
      role[p] = VOTED_FOR
    }
  :: d_step { /* Takes the leader's next entry. */
      linked(r, p) && follows(r, p) && matched(r, p) < size(log[p]) ->
      value = matched(r, p);
      log[r] = prefix(log[p], value + 1);
      floor[r] = (floor[r] > last(r) -> floor[r] : 0);
      answer(r, p)
    }
  :: d_step { follows(r, p) && acks[p * 3 + seat_of(r)] < matched(r, p) && linked(r, p) -> answer(r, p) }
  :: d_step { /* The other that stays has stored the draft, and the log. */
      owed[r] && (seen[r] & STORED) == 0 && linked(r, p) && follows(p, r) && heeds(r, p) &&
#ifndef ONE_STAYER
      agree_on(r, p, third(r, p)) &&
#endif
#ifndef ONE_LAGS
      matched(p, r) + 1 >= owed[r] &&
#endif
#ifndef IDLE_STAYER
      counts(p) &&
#endif
      true ->
      seen[r] = seen[r] | STORED
    }
  :: d_step { /* Both that stay have stored the ruling. */
      linked(r, p) && has_ruling(r, third(r, p)) && agree_on(r, p, third(r, p)) ->
      each = third(r, p);
      decide(stage(r, each));
      if
      :: stage(r, each) == APPROVED ->
         value = view(r, each) - APPROVED + SETTLED;
         set_seat(r, each, value)
      :: else -> write_move(r, each, each, SETTLED)
      fi
    }
  :: d_step { /* Testifies, and disowns that seat's acknowledgments, unless they were used. */
      linked(r, p) && !recovered[r] && (heard[r] & (1 << seat_of(p))) == 0 && !is_empty[p] &&
      heeds(r, p) ->
      adopt(r, epoch[p]);
      value = acks[p * 3 + seat_of(r)];
      acks[p * 3 + seat_of(r)] = (extends(shown, prefix(log[p], value)) -> value : 0);
      heard[r] = heard[r] | (1 << seat_of(p));
#ifdef NEW_GATEWAY
      knows_one_gateway[r] = knows_one_gateway[r] && knows_one_gateway[p];
#endif
#ifdef SEAL
      lives_met = (r == SEALER && p == keeper -> max(lives_met, 1) : lives_met);
#endif
      value = size(log[p]);
      do
      :: value > 0 && !extends(shown, prefix(log[p], value)) &&
         epoch_at(log[p], value) % 3 == seat_of(p) && committed(p) < value -> value--
      :: else -> break
      od;
      floor[r] = max(floor[r], max(position(p, value), floor[p]))
    }
  :: d_step { /* A peer that counts vouches for its era. */
      linked(r, p) && counts(p) && era_of(epoch[p]) > vouched[r] && heeds(r, p) ->
      adopt(r, epoch[p]);
      vouched[r] = era_of(epoch[p])
    }
  :: d_step { linked(r, p) && wanted[p] > epoch[r] && heeds(r, p) -> adopt(r, wanted[p]) }
  :: d_step { /* Two disks hold the era, so its second epoch may be named. */
      linked(r, p) && wanted[r] != 0 && epoch[p] >= wanted[r] && epoch[r] == wanted[r] &&
      heeds(r, p) ->
      value = wanted[r] + 1;
      adopt(r, value)
    }
  fi
}

inline gateway_host(g) {
  if
#ifdef BY_FILE
  :: d_step { view(gateway(g), 2) = MOVE + SETTLED + 3 }
#endif
  :: d_step {
      gateway_restarts < GATEWAY_RESTARTS ->
      gateway_restarts++;
      restart_gateway(g)
    }
  fi
}

#define pair(r, p) link(r, p) :: link(p, r)
#define machine(r) replica(r) :: contact(r, 0)

active proctype world() provided (may_be_led) {
  d_step {
    for (each : 0 .. (MACHINES + GATEWAYS) * 3 - 1) {
      seats[each] = SETTLED + each % 3;
      kept[each] = (each / 3 < MACHINES && seat_of(each / 3) != each % 3 -> 255 : 255 - RULING)
    };
    for (each : 0 .. MACHINES - 1) {
      epoch[each] = (each < 3 -> FIRST : 0);
      recovered[each] = each < 3;
      is_empty[each] = each >= 3
    };
#ifdef BY_FILE
    view(3, 2) = MOVE + SETTLED + 3;
#endif
#ifdef NEW_GATEWAY
    knows_one_gateway[2] = true;
#endif
    role[0] = LEADER
  };
end:
  do
  :: machine(0) :: machine(1) :: machine(2) :: machine(3) :: gateway_host(0)
  :: pair(0, 1) :: pair(0, 2) :: pair(1, 2) :: pair(0, 3) :: pair(1, 3)
#if GATEWAYS == 2
  :: contact(0, 1) :: contact(1, 1) :: contact(2, 1) :: contact(3, 1) :: gateway_host(1)
#endif
#if MACHINES == 5
  :: machine(4) :: pair(0, 4)
#if SECOND == OTHER_SEAT
  :: pair(2, 4) :: pair(3, 4)
#else
  :: pair(1, 4)
#endif
#if GATEWAYS == 2
  :: contact(4, 1)
#endif
#endif
  od
}
