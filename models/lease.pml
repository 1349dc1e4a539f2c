/* The gateway's lease and a new primary's fence (src/gateway/fence.cc, src/gateway/lease.cc,
 * src/replica/group/gateway_roster.cc).
 *
 * Claim: once the new primary has begun to transmit, through any gateway, this gateway passes
 * nothing more from the old one.
 *
 * Replica 0 leads epoch 0 and never learns better, and grants every lease. Replica 1 stands for
 * epoch 1, and replica 2 votes. Every message takes any time or is lost. Times are ticks left.
 * Each report asks for a term of the gateway's choosing: none, a short one or the longest.
 *
 * Broken variants:
 *   NO_WAIT             the new primary transmits as soon as it is elected
 *   FROM_GRANT          the lease runs from the arrival of a grant, not from the asking
 *   ONE_GRANT           a single replica's grant makes a lease
 *   NO_VOTE_NOTE        the winner allows only for the leases that it granted itself
 *   NO_DRIFT_MARGIN     replicas assume that the gateway's clock keeps time
 *   FORGETFUL_RESTART   a restarted replica assumes that it has granted nothing
 *   SHORT_AT_RESTART    or only a short term
 *   LATEST_TERM         a replica allows only for the term that it granted last
 *   ANY_TERM            a grant is good for the longest term, whichever was asked for
 *   ANY_MESSENGER       the gateway acknowledges an epoch that it heard of from anyone, not from
 *                       its winner
 */
#define SHORT 1
#define LONGEST 2
#ifdef NO_DRIFT_MARGIN
#define bound(term) (term)
#else
#define bound(term) ((term) > 0 -> (term) + 1 : 0)
#endif
#define WINNER 1
#define VOTER 2
#define NONE 255
#define max(a, b) ((a) > (b) -> (a) : (b))
#define count_down(x) x = (x > 0 -> x - 1 : 0)
#ifdef ONE_GRANT
#define leased true
#else
#define leased (lease[WINNER] > 0 || lease[VOTER] > 0)
#endif

/* The gateway. */
byte gateway_epoch; /* The highest grant. */
byte lease[3];
bool has_slipped, has_restarted;
/* One report, and then its grant, may be on the way between the gateway and each replica. */
byte report[3] = NONE, grant[3] = NONE, term[3], lease_if_granted[3];
bool stale[3]; /* The report is from the gateway's earlier life. */
/* The replicas. */
bit epoch[3];
byte granted[3];
bool voter_restarted;
/* The election. */
byte note = NONE, fence;
bool voted, won, acknowledged, transmitting;
hidden byte i;

/* A grant is its sender's epoch, or LEADS from a winner. */
#define LEADS 2
#define news_from(r) (r == WINNER && won -> LEADS : epoch[r])
#ifdef ANY_MESSENGER
#define acknowledges (gateway_epoch > 0)
#else
#define acknowledges (gateway_epoch == LEADS)
#endif

#define may_ask (report[r] == NONE && grant[r] == NONE)

inline ask(ticks) {
  report[r] = acknowledges;
  term[r] = ticks;
#ifdef ANY_TERM
  lease_if_granted[r] = LONGEST
#else
  lease_if_granted[r] = ticks
#endif
}

active [2] proctype link() {
  byte r = _pid + 1;
end:
  do
  :: d_step { may_ask -> ask(0) }
  :: d_step { may_ask -> ask(SHORT) }
  :: d_step { may_ask -> ask(LONGEST) }
  :: d_step {
      report[r] != NONE ->
#ifdef LATEST_TERM
      granted[r] = bound(term[r]);
#else
      granted[r] = max(granted[r], bound(term[r]));
#endif
#ifndef FROM_GRANT
      term[r] = 0;
#endif
      acknowledged = (r == WINNER -> report[r] == 1 : acknowledged);
      grant[r] = (stale[r] -> NONE : news_from(r));
      report[r] = NONE;
      stale[r] = false
    }
  :: d_step {
      grant[r] != NONE ->
      gateway_epoch = max(gateway_epoch, grant[r]);
#ifdef FROM_GRANT
      lease[r] = term[r];
#else
      lease[r] = max(lease[r], lease_if_granted[r]);
#endif
      grant[r] = NONE;
      lease_if_granted[r] = 0
    }
  :: d_step {
      report[r] = NONE; grant[r] = NONE; stale[r] = false; term[r] = 0; lease_if_granted[r] = 0
    }
  :: d_step { news_from(r) > gateway_epoch -> gateway_epoch = news_from(r) }
  od
}

inline replicas_tick() {
  count_down(granted[WINNER]); count_down(granted[VOTER]); count_down(fence)
}

active proctype world() {
end:
  do
  :: d_step {
      replicas_tick();
      for (i : 0 .. 2) { count_down(lease[i]); count_down(lease_if_granted[i]) }
    }
  :: d_step { !has_slipped -> has_slipped = true; replicas_tick() } /* The gateway's clock is slow. */
  :: d_step {
      !has_restarted ->
      has_restarted = true;
      gateway_epoch = 0;
      for (i : 0 .. 2) {
        lease[i] = 0; grant[i] = NONE; lease_if_granted[i] = 0; stale[i] = report[i] != NONE
      }
    }
  :: d_step {
      !voter_restarted ->
      voter_restarted = true;
#if defined(FORGETFUL_RESTART)
      granted[VOTER] = 0
#elif defined(SHORT_AT_RESTART)
      granted[VOTER] = bound(SHORT)
#else
      granted[VOTER] = bound(LONGEST)
#endif
    }
  :: d_step { epoch[WINNER] == 0 -> epoch[WINNER] = 1 }
  :: d_step {
      epoch[WINNER] == 1 && !voted ->
      voted = true;
      epoch[VOTER] = 1;
      note = granted[VOTER]
    }
  :: d_step {
      note != NONE ->
      won = true;
#ifdef NO_VOTE_NOTE
      fence = granted[WINNER];
#else
      fence = max(granted[WINNER], note);
#endif
      note = NONE
    }
#ifdef NO_WAIT
  :: d_step { won -> transmitting = true }
#else
  :: d_step { won && (acknowledged || fence == 0) -> transmitting = true }
#endif
  :: d_step { gateway_epoch == 0 && leased -> assert(!transmitting) }
  od
}
