# A pool that reconnects is refused, because the server has not seen its closes

**Found by** a model tester. It is open, and 0.5.0 does not have it.

**How it shows.** Redis serves 150 busy clients, with `maxclients` 50 above what is needed. A pool of 500 closes, waits until each FIN is acknowledged, and connects again.
In four of six tries, 101 to 244 got `max number of clients reached`. None did on 0.5.0 or bare, nor did any of 2,000 beside 50 busy clients.

**Cause,** by reading. Since 77043dfd and d51a3e59, `Turns::may_close` rations closes beside a crowd, but accepts are not rationed. `note_newcomer` releases a close only after the accept,
and Redis accepts up to 1,000 in one turn. Closes that were logged before a connection opened should be shown before it can be accepted.

**Why those commits stay.** Without them, 1,000 Samba sessions that leave hold up all others for 4 to 8 s.

**Test.** It has none yet, and no fix has been tried.
