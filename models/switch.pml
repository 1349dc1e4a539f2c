/* Moving a group from one runtime program to another (journal/pinned-runtime.md).
 *
 * The primary logs a Switch, which names the new program and the digest of the entry before it.
 * Once it is committed, the old program pauses there and cuts a checkpoint of the files. If the
 * digest matches, one rename commits that checkpoint, whose note names the new program.
 *
 * Claims: an entry is only run by the program whose format it has. Clients never see the files of
 * a copy that diverged. Only a lost or old disk can undo a checkpoint's entry. Two replicas that
 * elect a primary have every program that they need, without the third. No fault leaves the group
 * unable to finish.
 *
 * The fence, the log and the digests are taken as the other models leave them: there is one primary
 * at a time, a new era may lose committed entries that no client saw, and a copy that differs from
 * the others shows nothing. Digests cover what a program has run, not the files that it began with.
 * Entry 1 stands for the old server's whole life. A disk fails only while the others are whole.
 *
 * Broken variants:
 *   BEFORE_COMMIT      a replica acts on a Switch that is not committed
 *   BASE_BEFORE        the checkpoint's base is the entry before the Switch
 *   NO_DIGEST_CHECK    it is committed whatever the copy's digest
 *   NO_PAUSE           the old program goes on while the checkpoint is written
 *   WRITE_PAST_SWITCH  a primary that has yet to switch logs more than an empty entry behind it
 *   NO_EMPTY_ENTRY     or not even that
 *   STORED_BY_COMMAND  two replicas store the program beforehand, and any may hold the Switch
 *   PROGRAM_AFTER_COPY a copied checkpoint is committed before its program is fetched
 *   PRUNE_BY_NOTE      a replica keeps only the program that its checkpoint names
 *
 * With UNREPEATABLE, a restart may leave nobody able to run entry 1, as when every replay differs or
 * crashes. A Kill gets out of that, but not from behind a Switch. So entry 1 ends with a Retire, and
 * the Switch waits until the primary and a backup have an ordinary checkpoint there. Its variants:
 *   NO_RETIRE          the Switch waits for no checkpoint
 *   RETIRE_ALONE       or only for the primary's
 *
 * NO_PRUNING keeps every program. NEVER_SWITCHES must fail too: it denies that all three serve
 * under the new program after a restart, a divergence and a lost Switch.
 */
#ifndef ELECTIONS
#define ELECTIONS 1 /* Besides those that follow the loss of a primary. */
#endif
#ifndef SURPRISES
#define SURPRISES 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

/* What a restart may be: a set of these. */
#define REPLICA 1
#define POWER 2
#define LOST_DISK 4
#define OLD_DISK 8
#ifndef FAULTS
#define FAULTS 15
#endif

/* Programs, whose sets are bits. An entry is work in a program's format, or SWITCH or EMPTY. */
#define OLD 1
#define NEW 2
#define SWITCH 3
#define EMPTY 4

#define NOBODY 3
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define median(a, b, c) max(min(a, b), min(max(a, b), c))
#define most_hold median(held[0], held[1], held[2])
#define anywhere (stored[0] | stored[1] | stored[2])
#define has_checkpoint(r) (named[r] != 0)
#define holds_switch(r) (switch_at != 0 && held[r] >= switch_at)
#define needs(r) (named[r] | (holds_switch(r) -> NEW : 0))
#define is_cut(r) (named[r] == OLD && switch_at != 0 && ran[r] >= switch_at)
#define has_run_all(r) (ran[r] == length && !is_cut(r))
#define may_show(r) (r == primary && has_run_all(r) && commit == length && !diverged[r])
#define may_happen(fault) (restarts < RESTARTS && (FAULTS & fault))
#define all_whole (!behind[0] && !behind[1] && !behind[2])
#define may_elect(r) (!behind[r] && (primary == NOBODY || elections < ELECTIONS))
#define finished(r) (has_run_all(r) && named[r] == NEW && !behind[r])
#define all_serve (finished(0) && finished(1) && finished(2) && server_started && shown == length)

#ifdef BEFORE_COMMIT
#define deliverable(n) true
#else
#define deliverable(n) (entry[n] != SWITCH || (n) <= commit)
#endif
#ifdef NO_PAUSE
#define paused(r) false
#else
#define paused(r) is_cut(r)
#endif
#ifdef NO_DIGEST_CHECK
#define matches(r) true
#else
#define matches(r) (!diverged[r])
#endif
#ifdef WRITE_PAST_SWITCH
#define may_write(r) (r == primary)
#else
#define may_write(r) (r == primary && has_run_all(r))
#endif
#ifdef PRUNE_BY_NOTE
#define keeps(r) named[r]
#else
#define keeps(r) needs(r)
#endif
#ifdef STORED_BY_COMMAND
#define program_is_ready(r) ((stored[r] & NEW) && ((stored[a] | stored[b]) & NEW))
#define comes_with(n) 0
#else
#define program_is_ready(r) true
#define comes_with(n) (entry[n] == SWITCH -> NEW : 0)
#endif
#if !defined(UNREPEATABLE) || defined(NO_RETIRE)
#define has_retired(r) true
#elif defined(RETIRE_ALONE)
#define has_retired(r) (base[r] > 0)
#else
#define has_retired(r) (base[r] > 0 && base[a] + base[b] > 0)
#endif

/* The log. A primary commits nothing before `opened`, the first entry of its epoch. */
byte entry[8], length = 1, commit = 1, opened, switch_at, shown;
bool switch_was_lost, server_started;
/* Disks: entries, programs, and the checkpoint, which names no program if it is void. */
byte held[3] = 1, stored[3] = OLD, base[3], named[3] = OLD;
bool wrong_files[3], behind[3];
/* Memory. */
byte ran[3];
bool diverged[3], replays_fail;
byte primary, elections, restarts, surprises;
hidden byte i;

inline restart_server(r) {
  ran[r] = base[r];
  diverged[r] = false
}

inline lose_memory(r) {
  restart_server(r);
  primary = (r == primary -> NOBODY : primary)
}

/* It does not vote until it has caught up. */
inline go_back(r, program) {
  named[r] = program; base[r] = 0; wrong_files[r] = false;
  held[r] = (program == 0 -> 0 : 1);
  behind[r] = true;
  restart_server(r)
}

inline replace_disk(r, program) {
  restarts++;
  stored[r] = program;
  go_back(r, program);
  lose_memory(r)
}

inline append(kind) {
  length++;
  entry[length] = kind;
  held[primary] = length
}

inline keep_entries(kept) {
  do
  :: length > kept ->
     server_started = server_started && entry[length] != NEW;
     entry[length] = 0;
     length--
  :: else -> break
  od;
  commit = min(commit, length);
  if
  :: switch_at > length -> switch_at = 0; switch_was_lost = true
  :: else
  fi;
  for (i : 0 .. 2) {
    held[i] = min(held[i], length);
    if
    :: base[i] > length -> assert(!all_whole); go_back(i, 0)
    :: else ->
       if
       :: ran[i] > length -> restart_server(i)
       :: else
       fi
    fi
  }
}

/* Inherited entries commit with an empty one. Several in a row are taken as one. */
inline open_epoch() {
  if
  :: commit == length -> opened = 0
  :: commit < length && entry[length] == EMPTY ->
     for (i : 0 .. 2) { held[i] = (i == primary -> length : min(held[i], length - 1)) }
     opened = length
  :: else ->
     opened = length + 1;
#ifndef NO_EMPTY_ENTRY
     append(EMPTY)
#endif
  fi
}

inline elect(winner, voter) {
  elections = elections + (primary != NOBODY);
  primary = winner;
  assert((needs(winner) & ~(stored[winner] | stored[voter])) == 0);
  keep_entries(held[winner]);
  open_epoch()
}

/* With the gateways as witnesses, a replica that is behind opens a new era with its peer. */
#define would_vote(voter, r) (behind[voter] -> held[r] >= shown : held[r] >= held[voter])

inline run_entry(r) {
  ran[r]++;
  assert(entry[ran[r]] >= SWITCH || entry[ran[r]] == named[r])
}

#define cannot_replay(r) (replays_fail && ran[r] == 0)
#define may_run(r) \
  (ran[r] < held[r] && (stored[r] & named[r]) && deliverable(ran[r] + 1) && !paused(r) && \
   !cannot_replay(r))
#define may_copy(r, peer) \
  (r != primary && has_checkpoint(peer) && (stored[peer] & named[peer]) && \
   (!has_checkpoint(r) || base[peer] > base[r]))

inline copy_checkpoint(r, peer) {
#ifndef PROGRAM_AFTER_COPY
  stored[r] = stored[r] | named[peer];
#endif
  named[r] = named[peer]; base[r] = base[peer]; wrong_files[r] = wrong_files[peer];
  held[r] = max(held[r], base[r]);
  restart_server(r)
}

proctype replica(byte r; byte a; byte b) {
end:
  do
  :: d_step { /* An entry reaches its disk, behind the program that it names. */
      primary != NOBODY && has_checkpoint(r) && held[r] < length &&
      (comes_with(held[r] + 1) & ~stored[primary]) == 0 ->
      held[r]++;
      stored[r] = stored[r] | comes_with(held[r])
    }
  :: d_step { behind[r] && primary != NOBODY && held[r] == length -> behind[r] = false }
  :: d_step { needs(r) & ~stored[r] & anywhere -> stored[r] = stored[r] | (needs(r) & anywhere) }
#ifdef STORED_BY_COMMAND
  :: d_step { switch_at == 0 && !(stored[r] & NEW) -> stored[r] = stored[r] | NEW }
#endif
#ifndef NO_PRUNING
  :: d_step { (stored[r] & ~keeps(r)) != 0 -> stored[r] = stored[r] & keeps(r) }
#endif
  :: d_step { may_copy(r, a) -> copy_checkpoint(r, a) }
  :: d_step { may_copy(r, b) -> copy_checkpoint(r, b) }

  :: d_step { may_run(r) -> run_entry(r) }
  :: d_step {
      may_run(r) && entry[ran[r] + 1] < SWITCH && surprises < SURPRISES ->
      surprises++; diverged[r] = true; run_entry(r)
    }
  :: d_step { diverged[r] -> restart_server(r) }
#ifdef UNREPEATABLE
  :: d_step { has_checkpoint(r) && base[r] == 0 && ran[r] > 0 && !diverged[r] -> base[r] = 1 }
  :: d_step { restarts > 0 && surprises < SURPRISES -> surprises++; replays_fail = true }
  :: d_step { r == primary && replays_fail && switch_at == 0 -> replays_fail = false }
  :: d_step { /* A primary whose server cannot catch up hands over. */
      primary != NOBODY && cannot_replay(primary) && base[r] > 0 && !behind[r] &&
      held[r] == length -> primary = r; open_epoch()
    }
#endif
  :: d_step { /* The rename. */
      is_cut(r) && matches(r) && (stored[r] & NEW) ->
      named[r] = NEW;
      wrong_files[r] = diverged[r];
#ifdef BASE_BEFORE
      base[r] = switch_at - 1;
#else
      base[r] = switch_at;
#endif
      restart_server(r)
    }

  :: d_step {
      r == primary && most_hold > commit && most_hold >= opened ->
      commit = most_hold; opened = 0
    }
  :: d_step { /* Only work has output. */
      may_show(r) && shown < length && (server_started || switch_at == 0) ->
      assert(!wrong_files[r]);
      shown = length
    }
  :: d_step {
      may_show(r) && switch_at == 0 && shown == length && program_is_ready(r) && has_retired(r) ->
      stored[r] = stored[r] | NEW;
      append(SWITCH);
      switch_at = length
    }
  :: d_step { /* A Start or a Kill: in a lost Switch's place, or behind one. */
      may_write(r) && !server_started && (switch_at != 0 || switch_was_lost && length == 1) ->
      server_started = switch_at != 0;
      append(named[r])
    }

  :: d_step { may_elect(r) && would_vote(a, r) -> elect(r, a) }
  :: d_step { may_elect(r) && would_vote(b, r) -> elect(r, b) }
  :: d_step { may_happen(REPLICA) -> restarts++; lose_memory(r) }
  :: d_step {
      may_happen(POWER) && r == 0 ->
      restarts++; lose_memory(0); lose_memory(1); lose_memory(2)
    }
  :: d_step { may_happen(LOST_DISK) && all_whole -> replace_disk(r, 0) }
  :: d_step { may_happen(OLD_DISK) && all_whole -> replace_disk(r, OLD) }
  od
}

/* Faults are counted and all else is progress, so every run ends. */
init {
  atomic {
    entry[1] = OLD;
    run replica(0, 1, 2); run replica(1, 2, 0); run replica(2, 0, 1)
  }
  timeout;
#ifdef NEVER_SWITCHES
  assert(!(all_serve && restarts == RESTARTS && surprises == SURPRISES && switch_was_lost))
#else
  assert(all_serve)
#endif
}
