/* Digests across failover, when entries run before they commit (src/replica/commit).
 *
 * Claims: however the copies of the server differ, clients are never shown two histories, and the
 * log never holds two digests that disagree. Only a lost disk can undo a checkpoint's entry.
 *
 * Whether what they are shown is right, if memory goes wrong, is the subject of doubt.pml.
 *
 * The fence is taken as sound, so there is one primary at a time. The log is as restart.pml leaves
 * it, or worse: after a restart it may lose entries that have run, and with a lost disk even
 * committed ones that no client saw. A claim names its entry exactly, and is void without it.
 *
 * There are two entries. Running one has two possible outcomes, so a digest is a node of a binary
 * tree: 1 before the first entry, and 2d or 2d + 1 after d. Copies may differ, and may agree by
 * chance. Claims are passed around only at a restart, and dropped as early as any replica could,
 * since more of them could only hold a primary back. For the same reason a backup runs an entry,
 * writes its note and reports it in one step. It does not wait for the epoch's first commit.
 *
 * Broken variants:
 *   NO_CONFIRMATION      output leaves without a second copy's digest or a logged one
 *   NO_COMMIT            or before its entry is committed
 *   NO_LOGGED_CHECK      a new primary ignores logged digests
 *   NO_VOTE_CLAIMS       it ignores what its voter reported
 *   OPEN_EARLY           it starts once it has run the log, though that is not yet committed
 *   LATEST_REPORT_ONLY   a report from a later life of the server replaces that of an earlier one
 *   LATEST_ENTRY_ONLY    the digest of an uncommitted entry replaces those before it
 *   RELEASES_ONLY        a restarted replica learns what its peers released, not what they reported
 *   STAMP_IN_MEMORY      it counts in a new era before the gateways' digest is on its disk
 *   STAMP_NOT_SHARED     or before the peer that opens the era with it has that digest too
 *   RETRACT_IF_OUTVOTED  a primary that is outvoted drops what it reported as a backup
 *   RETRACT_IF_REPLACED  so does a replica that ran an entry which is then replaced
 *   REPORT_FROM_MEMORY   a backup reports a digest that is not on its disk
 *   RELEASE_FROM_MEMORY  a primary counts its own digest, though that is not on its disk
 *   TRUST_UNCOMMITTED    a logged digest takes effect before it is committed
 *   EARLY_CHECKPOINT     a checkpoint replaces the old one as soon as it is cut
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

/* What each restart may be: a set of these. Large searches are split by it. */
#define SERVER 1
#define REPLICA 2
#define DISK 4
#define POWER 8
#define POWER_AND_DISK 16
#define NEW_ERA 32
#ifndef FIRST
#define FIRST 63
#endif
#ifndef LATER
#define LATER 63
#endif

#define NOTHING 1
#define NOBODY 3
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define depth(d) ((d) >= 4 -> 2 : ((d) >= 2 -> 1 : 0))
#define back_to(d, n) (depth(d) > (n) -> (d) >> (depth(d) - (n)) : (d))
#define leads_to(early, late) (back_to(late, depth(early)) == (early))
#define agree(a, b) (leads_to(a, b) || leads_to(b, a))
#define further(a, b) (depth(b) > depth(a) -> (b) : (a))
/* Sets of digests are bits. These are the ones on the way to d, and of the first n entries. */
#define path_to(d) ((1 << (d)) | (1 << ((d) >> 1)) | 3)
#define first(n) ((n) == 2 -> 255 : ((n) == 1 -> 15 : 3))
#define unlogged(set) ((set) & ~first(depth(logged)))
#define claims_of(r) unlogged(earlier[r] | reported[r] | (1 << released[r]))
/* What a copy offers: its digests from the last committed entry on. */
#ifdef LATEST_ENTRY_ONLY
#define offer(r) unlogged(1 << copy[r])
#else
#define offer(r) unlogged(depth(copy[r]) <= commit -> 1 << copy[r] : path_to(copy[r]))
#endif
#ifdef NO_LOGGED_CHECK
#define sound(r) true
#else
#define sound(r) agree(copy[r], logged)
#endif
#define holds(r) max(durable[r], depth(copy[r]))
#define may_run(r) (primary != NOBODY && depth(copy[r]) < 2 && sound(r))
#define may_happen(fault) \
  (restarts < RESTARTS && ((restarts == 0 -> FIRST : LATER) & fault) && \
   (fault == SERVER || elections < ELECTIONS))
#define serves(r) (r == primary && open && sound(r))
#define confirmed_by(b) \
  (leads_to(received[b], copy[primary]) -> depth(received[b]) : \
   (depth(received[b]) > 0 && back_to(received[b], 1) == back_to(copy[primary], 1) -> 1 : 0))
#ifdef RELEASE_FROM_MEMORY
#define stored_here depth(copy[primary])
#else
#define stored_here stored
#endif
#define median(a, b, c) max(min(a, b), min(max(a, b), c))
#ifdef NO_COMMIT
#define releasable(n) true
#else
#define releasable(n) ((n) <= commit)
#endif

byte length, commit;
byte proposed = NOTHING, logged = NOTHING; /* The last digest in the log, and the last committed. */
byte copy[3] = NOTHING, released[3] = NOTHING;
byte reported[3];           /* By the present life of the server. */
byte earlier[3];            /* Other digests that output may have left on. */
byte note[3], durable[3];   /* The digests on a disk, and how many entries they show it to hold. */
byte received[3] = NOTHING; /* Reports that the primary holds. */
byte stored;                /* How many entries its own note covers. */
byte shown = NOTHING, checkpoint;
byte primary, voter_claims, elections, restarts, surprises;
bool open = true, gateways_remember = true, memory_lost, disk_lost;
hidden byte i, kept, value;

inline release(d) {
  released[primary] = further(released[primary], d);
  assert(agree(d, shown));
  shown = further(shown, d)
}

/* Clears what no later step reads, which makes for fewer states. */
inline tidy() {
  for (i : 0 .. 2) {
    if
    :: restarts == RESTARTS || elections == ELECTIONS -> note[i] = 0
    :: else
    fi;
    if
    :: restarts == RESTARTS && !memory_lost || elections == ELECTIONS ->
       durable[i] = 0; checkpoint = 0
    :: else
    fi;
    if
    :: elections == ELECTIONS && i != primary ->
       earlier[i] = 0; reported[i] = 0; released[i] = NOTHING
    :: else
    fi;
    released[i] = (i == primary || depth(released[i]) > depth(logged) -> released[i] : NOTHING)
  }
  memory_lost = memory_lost && elections < ELECTIONS;
  disk_lost = disk_lost && elections < ELECTIONS
}

inline write_note(r) {
  note[r] = claims_of(r) | offer(r);
  durable[r] = holds(r)
}

inline keep_claims(set) {
  for (i : 0 .. 2) {
    earlier[i] = earlier[i] & (set); reported[i] = reported[i] & (set); note[i] = note[i] & (set)
  }
  voter_claims = voter_claims & (set)
}

inline take_logged() {
  logged = proposed;
  keep_claims(unlogged(255))
}

inline close_gate() {
  open = false;
  stored = 0;
  received[0] = NOTHING; received[1] = NOTHING; received[2] = NOTHING
}

inline restart_server(r) {
#ifndef LATEST_REPORT_ONLY
  earlier[r] = earlier[r] | reported[r];
  reported[r] = 0;
#endif
  copy[r] = NOTHING;
  if
  :: r == primary -> close_gate()
  :: else
  fi
}

/* The log goes on from entry `kept`. Whoever ran more goes back. */
inline lose_entries() {
  assert(disk_lost || checkpoint <= kept);
  length = kept;
  commit = min(commit, kept);
  logged = (depth(logged) > kept -> NOTHING : logged);
  proposed = logged;
  keep_claims(first(kept));
  for (i : 0 .. 2) {
    durable[i] = min(durable[i], kept);
    released[i] = (depth(released[i]) > kept -> NOTHING : released[i]);
    if
    :: depth(copy[i]) > kept ->
#ifdef RETRACT_IF_REPLACED
       reported[i] = 0;
       note[i] = claims_of(i);
#endif
       restart_server(i)
    :: else
    fi
  }
  assert(depth(shown) <= kept)
}

inline lose_disk(r) {
  disk_lost = true;
  note[r] = 0; durable[r] = 0; checkpoint = 0
}

inline lose_memory(r) {
  copy[r] = NOTHING; released[r] = NOTHING; reported[r] = 0; received[r] = NOTHING;
  earlier[r] = note[r];
  memory_lost = true;
  if
  :: r == primary -> close_gate(); primary = NOBODY; voter_claims = 0
  :: else
  fi
}

inline learn(r, peer) {
#ifdef RELEASES_ONLY
  earlier[r] = earlier[r] | unlogged(1 << released[peer])
#else
  earlier[r] = earlier[r] | claims_of(peer)
#endif
}

inline restart(r, a, b) {
  restarts++;
  lose_memory(r);
  learn(r, a); learn(r, b);
  tidy()
}

/* The floors keep whatever is on any disk. */
inline lose_power() {
  restarts++;
  lose_memory(0); lose_memory(1); lose_memory(2);
  learn(0, 1); learn(0, 2); learn(1, 0); learn(2, 0);
  gateways_remember = false;
  memory_lost = false;
  kept = max(max(commit, durable[0]), max(durable[1], durable[2]));
  if
  :: kept < length -> lose_entries()
  :: else
  fi;
  tidy()
}

inline elect(winner, voter) {
  d_step {
    elections++;
    primary = winner;
    close_gate();
#ifndef NO_VOTE_CLAIMS
    voter_claims = claims_of(voter);
#endif
    tidy()
  }
}

/* Its witnesses are a peer and the gateways. What only the third replica holds may be lost. */
inline restart_in_new_era(r, peer) {
  restarts++;
  lose_disk(r);
  lose_memory(r);
  learn(r, peer);
  if
  :: kept = length
  :: kept = max(depth(shown), durable[peer]); logged = NOTHING; d_step { lose_entries() }
  :: max(depth(shown), durable[peer]) < 2 && length == 2 -> kept = 1; d_step { lose_entries() }
  fi;
  earlier[r] = earlier[r] | unlogged(1 << shown);
#ifndef STAMP_NOT_SHARED
  earlier[peer] = earlier[peer] | unlogged(1 << shown);
#endif
#ifndef STAMP_IN_MEMORY
  note[r] = claims_of(r);
#endif
  if
  :: elect(r, peer)
  :: elect(peer, r)
  fi
}

/* The winner may lack the last logged digest and, after a restart, entries that have run. */
inline hold_election(winner, voter) {
  if
  :: skip
  :: proposed != logged -> proposed = logged
  :: memory_lost && max(commit, max(holds(winner), holds(voter))) == 0 && length > 0 ->
     d_step { kept = 0; lose_entries() }
  :: memory_lost && max(commit, max(holds(winner), holds(voter))) < 2 && length == 2 ->
     d_step { kept = 1; lose_entries() }
  fi;
  elect(winner, voter)
}

inline report(r) {
#ifndef REPORT_FROM_MEMORY
  write_note(r);
#endif
  received[r] = copy[r];
  reported[r] = offer(r);
  tidy()
}

inline run_entry(r, outcome) {
  copy[r] = 2 * copy[r] + outcome;
  length = max(length, depth(copy[r]));
  if
  :: r != primary && sound(r) -> report(r)
  :: else
  fi
}

inline log_digest(d) {
  assert(agree(d, proposed));
  proposed = further(proposed, d);
#ifdef TRUST_UNCOMMITTED
  release(proposed)
#endif
}

active [3] proctype replica() {
  byte r = _pid, a = (_pid + 1) % 3, b = (_pid + 2) % 3;
end:
  do
  :: d_step { may_run(r) -> run_entry(r, 0) }
  :: d_step { may_run(r) && surprises < SURPRISES -> surprises++; run_entry(r, 1) }
  :: d_step { r == primary && commit < length -> commit++ }
  :: d_step { /* A logged digest is committed. */
      r == primary && proposed != logged && depth(proposed) <= commit ->
      take_logged();
#ifndef EARLY_CHECKPOINT
      checkpoint = (disk_lost -> 0 : depth(logged));
#endif
      tidy()
    }
#ifdef EARLY_CHECKPOINT
  :: d_step { sound(r) -> checkpoint = max(checkpoint, depth(copy[r])) }
#endif
  :: d_step { r != primary && primary != NOBODY && sound(r) && copy[r] != NOTHING -> report(r) }
  :: d_step { r == primary && sound(r) -> write_note(r); stored = depth(copy[r]); tidy() }
  :: d_step { /* Finds that it has diverged, and is rebuilt from a peer's checkpoint. */
      !sound(r) ->
      reported[r] = 0;
      restart_server(r);
      copy[r] = logged
    }

  :: d_step { may_happen(SERVER) -> restarts++; restart_server(r); tidy() }
  :: d_step { may_happen(REPLICA) -> restart(r, a, b) }
  :: d_step { may_happen(DISK) && !disk_lost -> lose_disk(r); restart(r, a, b) }
  :: d_step { may_happen(POWER) && r == 0 -> lose_power() }
  :: d_step { may_happen(POWER_AND_DISK) && !disk_lost -> lose_disk(r); lose_power() }
  :: atomic {
      may_happen(NEW_ERA) && !disk_lost && gateways_remember ->
      if
      :: restart_in_new_era(r, a)
      :: restart_in_new_era(r, b)
      fi
    }
  :: atomic {
      elections < ELECTIONS ->
      if
      :: hold_election(r, a)
      :: hold_election(r, b)
      fi
    }

  /* A new primary has run the whole log. It goes by the gateways if they all testify. */
  :: d_step {
      r == primary && !open && depth(copy[r]) == length && sound(r) &&
#ifndef OPEN_EARLY
      commit == length && proposed == logged &&
#endif
      (gateways_remember && agree(copy[r], shown) ||
       ((claims_of(r) | voter_claims) & ~path_to(copy[r])) == 0) ->
      open = true
    }
  :: d_step { /* A backup has the same digest, and two disks hold it. */
      serves(r) && releasable(depth(released[r]) + 1) &&
      median(stored_here, confirmed_by(a), confirmed_by(b)) > depth(released[r]) ->
      value = back_to(copy[r], depth(released[r]) + 1);
      release(value)
    }
  :: d_step { serves(r) && leads_to(logged, copy[r]) -> release(logged) }
  :: d_step { /* No backup keeps up, so the primary logs its own digest. */
      serves(r) ->
#ifdef NO_CONFIRMATION
      value = back_to(copy[r], commit);
      release(value)
#else
      log_digest(copy[r])
#endif
    }
  :: d_step { serves(r) && agree(released[r], copy[r]) -> log_digest(released[r]) }
  :: d_step { /* Both backups outvote it. */
      serves(r) && received[a] == received[b] && !agree(received[a], copy[r]) &&
      agree(received[a], proposed) && agree(received[a], released[r]) ->
#ifdef RETRACT_IF_OUTVOTED
      reported[r] = 0;
#endif
      restart_server(r)
    }
  od
}
