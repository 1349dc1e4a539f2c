/* Digests across failover (src/replica/commit/output_gate.cc, reporter.cc and claims.h).
 *
 * Claim: however the copies of the server differ, clients are never shown two histories.
 *
 * The log and the fence are taken as sound: there are two committed entries, and one primary at a
 * time. Running an entry has two possible outcomes, so a digest is a node of a binary tree:
 * 1 before the first entry, and 2d or 2d + 1 after d. Copies may differ, and may agree by chance.
 * One replica at a time restarts, and hears from both peers before it votes. Otherwise claims are
 * not passed around, since more of them could only hold a primary back. For the same reason a digest
 * is stored in the step that reports or releases it. Everything may lose power at once, and one
 * disk may be lost with it.
 *
 * Broken variants:
 *   NO_CONFIRMATION      output leaves without a second copy's digest or a logged one
 *   NO_LOGGED_CHECK      a new primary ignores logged digests
 *   NO_VOTE_CLAIMS       it ignores what its voter reported
 *   LATEST_REPORT_ONLY   a report from a later life of the server replaces that of an earlier one
 *   RELEASES_ONLY        a restarted replica learns what its peers released, not what they reported
 *   RETRACT_IF_OUTVOTED  a primary that is outvoted drops what it reported as a backup
 *   MEMORY_ONLY          no claim survives a loss of power
 *   BACKUPS_STORE_ONLY   what a primary released does not
 */
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef SURPRISES
#define SURPRISES 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

#define NOTHING 1
#define depth(d) ((d) >= 4 -> 2 : ((d) >= 2 -> 1 : 0))
#define leads_to(early, late) \
  (depth(early) <= depth(late) && ((late) >> (depth(late) - depth(early))) == (early))
#define agree(a, b) (leads_to(a, b) || leads_to(b, a))
#define further(a, b) (depth(b) > depth(a) -> (b) : (a))
/* Sets of digests are bits. These are the ones on the way to d, and those no further than d. */
#define path_to(d) ((1 << (d)) | (1 << ((d) >> 1)) | 3)
#define as_far_as(d) (depth(d) == 2 -> 255 : (depth(d) == 1 -> 15 : 3))
#define claims_of(r) (earlier[r] | (1 << reported[r]) | (1 << released[r]))
#ifdef NO_LOGGED_CHECK
#define sound(r) true
#else
#define sound(r) agree(copy[r], logged)
#endif

byte copy[3] = NOTHING, reported[3] = NOTHING, released[3] = NOTHING;
byte earlier[3];            /* Other digests that output may have left on. */
byte received[3] = NOTHING; /* Reports that the primary holds. */
byte logged = NOTHING, shown = NOTHING;
byte primary, voter_claims, elections, restarts, surprises;
bool open = true, gateways_remember = true;

inline release(d) {
  released[primary] = d;
  assert(agree(d, shown));
  shown = further(shown, d)
}

inline restart_server(r) {
#ifndef LATEST_REPORT_ONLY
  earlier[r] = earlier[r] | (1 << reported[r]) & ~3;
  reported[r] = NOTHING;
#endif
  copy[r] = NOTHING;
  open = open && r != primary
}

inline forget(r) {
  copy[r] = NOTHING; reported[r] = NOTHING; released[r] = NOTHING; received[r] = NOTHING
}

inline elect(winner, voter) {
  elections++;
  primary = winner;
  open = false;
#ifndef NO_VOTE_CLAIMS
  voter_claims = claims_of(voter) & ~3;
#endif
  received[0] = NOTHING; received[1] = NOTHING; received[2] = NOTHING
}

active [3] proctype replica() {
  byte r = _pid, a = (_pid + 1) % 3, b = (_pid + 2) % 3;
end:
  do
  :: d_step { depth(copy[r]) < 2 -> copy[r] = 2 * copy[r] }
  :: d_step { depth(copy[r]) < 2 && surprises < SURPRISES -> surprises++; copy[r] = 2 * copy[r] + 1 }
  :: d_step { /* Reports. */
      r != primary && sound(r) ->
      received[r] = copy[r];
      reported[r] = further(reported[r], copy[r])
    }
  :: d_step { /* Finds that it has diverged, and is rebuilt from a peer's checkpoint. */
      !sound(r) ->
      reported[r] = (agree(reported[r], logged) -> reported[r] : NOTHING);
      restart_server(r);
      copy[r] = logged
    }
  :: d_step { restarts < RESTARTS -> restarts++; restart_server(r) }
  :: d_step { /* The whole replica restarts. If it led, it no longer does. */
      restarts < RESTARTS ->
      restarts++;
      copy[r] = NOTHING; reported[r] = NOTHING; received[r] = NOTHING;
      released[r] = further(released[a], released[b]);
#ifdef RELEASES_ONLY
      earlier[r] = 0;
#else
      earlier[r] = (claims_of(a) | claims_of(b)) & ~3;
#endif
      open = open && r != primary;
      primary = (r == primary -> 3 : primary)
    }
  :: d_step { /* Everything loses power, and this replica its disk. */
      restarts < RESTARTS ->
      restarts++;
#if defined(MEMORY_ONLY)
      earlier[r] = 0;
#elif defined(BACKUPS_STORE_ONLY)
      earlier[r] = ((1 << reported[a]) | (1 << reported[b])) & ~3;
#else
      earlier[r] = (claims_of(a) | claims_of(b)) & ~3;
#endif
      earlier[a] = earlier[r]; earlier[b] = earlier[r];
      forget(r); forget(a); forget(b);
      gateways_remember = false;
      open = false;
      primary = 3
    }
  :: d_step { elections < ELECTIONS -> elect(r, a) }
  :: d_step { elections < ELECTIONS -> elect(r, b) }

  /* A new primary has run the whole log. It goes by the gateways if they all testify. */
  :: d_step {
      r == primary && depth(copy[r]) == 2 && sound(r) && gateways_remember && agree(copy[r], shown) ->
      open = true
    }
  :: d_step {
      r == primary && depth(copy[r]) == 2 && sound(r) &&
      ((claims_of(r) | voter_claims) & ~path_to(copy[r]) & ~as_far_as(logged)) == 0 ->
      open = true
    }
  :: d_step { /* A backup has the same digest. */
      r == primary && open && (leads_to(received[a], copy[r]) || leads_to(received[b], copy[r])) ->
      if
      :: leads_to(received[a], copy[r]) && depth(received[a]) > depth(released[r]) ->
         release(received[a])
      :: leads_to(received[b], copy[r]) && depth(received[b]) > depth(released[r]) ->
         release(received[b])
      :: else
      fi
    }
  :: d_step { /* Or it had, one entry earlier. */
      r == primary && open && depth(released[r]) == 0 && depth(copy[r]) == 2 &&
      (leads_to(copy[r] / 2, received[a]) || leads_to(copy[r] / 2, received[b])) ->
      release(copy[r] / 2)
    }
  :: d_step { /* No backup keeps up, so the primary logs its own. */
      r == primary && open ->
#ifndef NO_CONFIRMATION
      logged = further(logged, copy[r]);
#endif
      release(copy[r])
    }
  :: d_step { r == primary && open && agree(released[r], copy[r]) -> logged = further(logged, released[r]) }
  :: d_step { /* Both backups outvote it. */
      r == primary && open && received[a] == received[b] && !agree(received[a], copy[r]) &&
      agree(received[a], logged) && agree(received[a], released[r]) ->
#ifdef RETRACT_IF_OUTVOTED
      reported[r] = NOTHING;
#endif
      restart_server(r)
    }
  od
}
