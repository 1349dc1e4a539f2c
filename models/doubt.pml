/* Wrong memory on one machine (src/replica/group/doubts.h, server/sweeps.cc, commit/output_gate.cc).
 *
 * Claims, while one machine's memory goes wrong up to FAULTS times:
 *   1. Once a sweep or a digest has shown a wrong byte, no client is answered from it.
 *   2. Nor is one while all three copies are in step, and one of them is right.
 *   3. A copy that is right is never given up for one that is wrong.
 *   4. A checkpoint that counts as agreed is right, unless no memory that is right was left.
 * A leader that knows of no difference and has no witness answers alone. If that answer is wrong,
 * the run ends there: nothing could have shown it.
 *
 * digests.pml shows that what has left is never contradicted. This model takes that as given, and
 * asks whether it was right. A memory is the set of its wrong bytes. A request uses some of them,
 * and its digest is the wrong ones among those. The log reaches every checkpoint. A doubt is known
 * to all at once, since it travels ahead of votes. Leaders change at will, replicas stop and
 * start at will, and any may lose its disk or fall so far behind that it must copy.
 *
 * Each memory has hands: the machines that it has passed through since two last agreed on it.
 *
 * Broken variants. The first five are what 0.6.0 did, and the sixth is a design without hands:
 *   ANY_THREE_DIFFER     any three digests that differ show a server that is not deterministic
 *   SOURCE_PASSED_LATER  a copy is agreed once its source has passed any later sweep
 *   FIRST_HAND_ONLY      a copy of a copy names only the machine that it began on
 *   VOUCH_IN_DOUBT       a leader in doubt answers alone if it hears no dissent
 *   ONLY_THE_BACKUP      of two that differ, only the backup is in doubt
 *   WAIT_FOR_AGREED      only agreed checkpoints are copied, unless there is none; all copies vote
 *   NO_TAINT             a copy is not in doubt along with its source
 *   SOURCE_SPARED        nor a source along with its copy
 *   THIRD_SPARED         a copy of memory in doubt does not put the absent third in doubt
 *   COPY_CONFIRMS        a copy confirms its source's output beside a third that runs
 *   ANY_ONE_STANDS       of three that differ, one stands though another has its memory
 *   BACK_TO_ANY          a replica in doubt takes a peer's checkpoint that is not agreed
 */
#ifndef FAULTS
#define FAULTS 1
#endif
#ifndef LOSSES
#define LOSSES 2 /* Of a disk, or of the log that a replica needs. */
#endif

#define FAULTY 0
#define bit(r) (1 << (r))
#define copied(r) (hands[r] != bit(r))
#define runs(r) (up[r] && has[r])
#define is_right(r) (has[r] && kept[r] == 0)
#define tainted(r) (since[r] & hands[r])
#define same(x, y) (seen[x] == seen[y])
#define independent(x, y) ((hands[x] & hands[y]) == 0)
#define everyone (present == 7)
#define unanimous (everyone && same(0, 1) && same(1, 2))
#define matches(x, y) ((present & bit(x)) && (present & bit(y)) && same(x, y))
#define dissents(r, x) ((present & bit(x)) && !same(r, x))
#define two_agree(x, y) (matches(x, y) && independent(x, y))
/* Two lives that began alike differ, so the fault is in neither's past, nor in the leader. */
#ifdef ANY_THREE_DIFFER
#define began_alike(r, x, y) true
#else
#define began_alike(r, x, y) \
  (!(hands[r] & (bit(x) | bit(y))) && \
   (!copied(x) && !copied(y) || copied(x) && copied(y) && kept[x] == kept[y]))
#endif
#define no_two_agree(r, a, b) \
  (dissents(r, a) && dissents(r, b) && !same(a, b) && began_alike(r, a, b))
/* The machine that made those two differ has had no hand in this one. */
#ifdef ANY_ONE_STANDS
#define is_apart(r, x, y) independent(r, x)
#else
#define is_apart(r, x, y) (independent(r, x) && independent(r, y))
#endif
#define stands_apart(r, x, y) \
  (everyone && !same(r, x) && !same(r, y) && !same(x, y) && is_apart(r, x, y))
#define contradicts_itself(r, x) \
  (dissents(r, x) && (kept[x] & used) != seen[x] && (kept[x] & used) != seen[r] && \
   began_alike(r, x, x))

bool up[3] = true, has[3] = true; /* Its process runs; it has a checkpoint. */
byte live[3], kept[3];            /* The wrong bytes of its server, and of its checkpoint. */
bool agreed[3] = true;
byte hands[3];
byte follows[3]; /* The source, as a bit, while that still has the checkpoint that was copied. */
byte since[3];   /* Who has been put in doubt since its memory was cut on its first hand. */
byte failed[3];  /* The hands of a copy that contradicts the log, until it is replaced. */
byte doubted, found, present;
byte faults, losses;
bool over, none_was_right;
byte seen[3]; /* Within one step: a digest, or a sweep's hash. */
byte i, j;

inline raise(set) {
  doubted = doubted | (set);
  for (j : 0 .. 2) {
    since[j] = since[j] | (has[j] && !agreed[j] -> (set) : 0);
#ifndef NO_TAINT
    doubted = doubted | (copied(j) && tainted(j) -> bit(j) : 0)
#endif
  }
}

inline differ(leader, backup) {
  found = found | (seen[leader] ^ seen[backup]);
#if defined(ONLY_THE_BACKUP)
  raise(bit(backup))
#elif defined(SOURCE_SPARED)
  raise(bit(leader) | bit(backup))
#else
  raise(hands[leader] | hands[backup])
#endif
}

inline agree(r) {
  assert(kept[r] == 0 || none_was_right);
  agreed[r] = true; hands[r] = bit(r); since[r] = 0; follows[r] = 0
}

inline pass(r) {
  doubted = doubted & ~bit(r);
  agree(r);
  for (j : 0 .. 2) {
    if
#ifdef SOURCE_PASSED_LATER
    :: j != r && (hands[j] & bit(r)) -> agree(j)
#else
    :: follows[j] == bit(r) -> agree(j)
#endif
    :: else
    fi
  }
}

inline replace_checkpoint(r) {
  for (j : 0 .. 2) { follows[j] = (j == r -> 0 : follows[j] & ~bit(r)) }
}

inline begin_life(r) {
  live[r] = kept[r];
  if
  :: agreed[r] && doubted == bit(r) || copied(r) && !tainted(r) -> doubted = doubted & ~bit(r)
  :: else
  fi
}

inline copy(r, from) {
  replace_checkpoint(r);
  failed[r] = 0; has[r] = true; kept[r] = kept[from]; agreed[r] = agreed[from];
#if defined(WAIT_FOR_AGREED)
  hands[r] = bit(r);
#elif defined(FIRST_HAND_ONLY)
  hands[r] = bit(r) | (agreed[r] -> 0 : (copied(from) -> hands[from] & ~bit(from) : bit(from)));
#else
  hands[r] = bit(r) | (agreed[r] -> 0 : hands[from]);
#endif
  follows[r] = (copied(r) && !copied(from) -> bit(from) : 0);
  since[r] = since[from];
  if
#ifndef NO_TAINT
  :: !agreed[r] && (tainted(r) || (doubted & hands[from])) ->
#ifdef THIRD_SPARED
     raise(bit(r))
#else
     raise(7)
#endif
#endif
  :: else
  fi;
  begin_life(r)
}

inline lose_state(r) {
  replace_checkpoint(r);
  has[r] = false; live[r] = 0; kept[r] = 0; agreed[r] = false; hands[r] = bit(r); since[r] = 0
}

/* The other two run on in doubt, until each loses its state and copies. */
inline clear(s) {
  assert(live[s] == 0 || none_was_right);
  doubted = doubted & ~bit(s)
}

inline sweep(r, a, b) {
  if
  :: no_two_agree(r, a, b) -> doubted = 0; raise(0)
  :: else ->
     if :: dissents(r, a) -> differ(r, a) :: else fi;
     if :: dissents(r, b) -> differ(r, b) :: else fi;
     if
     :: unanimous -> pass(0); pass(1); pass(2)
     :: else ->
        if
        :: two_agree(r, a) -> pass(r); pass(a)
        :: two_agree(r, b) -> pass(r); pass(b)
        :: two_agree(a, b) -> pass(a); pass(b)
        :: stands_apart(r, a, b) -> clear(r)
        :: stands_apart(a, r, b) -> clear(a)
        :: stands_apart(b, r, a) -> clear(b)
        :: else
        fi
     fi
  fi
}

#ifdef COPY_CONFIRMS
#define stands_by(third) false
#else
#define stands_by(third) runs(third)
#endif
/* Whatever is in doubt came between the two, after one had copied the other. */
#define involved(r) (copied(r) -> hands[r] | since[r] : 0)
#define is_between(r, x, third) (!((involved(r) | involved(x)) & bit(third)))
#define confirms(r, x, third) \
  (matches(r, x) && (independent(r, x) || \
                     !stands_by(third) && \
                     (!(doubted & bit(r)) || failed[third] || is_between(r, x, third))))
#ifdef VOUCH_IN_DOUBT
#define may_vouch(r) true
#else
#define may_vouch(r) !(doubted & bit(r))
#endif

inline release(r) {
  assert((seen[r] & found) == 0 || none_was_right);
  assert(seen[r] == 0 || !everyone || seen[0] != 0 && seen[1] != 0 && seen[2] != 0);
  over = seen[r] != 0;
  /* Whoever differs fails to match the logged digest, and must copy. */
  for (i : 0 .. 2) {
    if :: dissents(r, i) -> failed[i] = hands[i]; lose_state(i) :: else fi
  }
}

inline stand(r) {
  if :: copied(r) -> hands[r] = bit(r); since[r] = 0; follows[r] = 0 :: else fi;
  doubted = doubted & ~bit(r)
}

#define is_last_copy(r, a, b) \
  (failed[a] && (failed[b] || !runs(b) && !(failed[a] & hands[r])))

inline answer(r, a, b) {
  if
  :: confirms(r, a, b) || confirms(r, b, a) || unanimous -> release(r)
  :: no_two_agree(r, a, b) || contradicts_itself(r, a) || contradicts_itself(r, b) ->
     release(r); stand(r)
  :: else ->
     if
     :: dissents(r, a) && two_agree(a, b) -> assert(seen[r] != 0); lose_state(r)
     :: !dissents(r, a) && !dissents(r, b) && may_vouch(r) -> release(r)
     :: else ->
        if :: dissents(r, a) -> differ(r, a) :: else fi;
        if :: dissents(r, b) -> differ(r, b) :: else fi
     fi
  fi
}

#ifdef WAIT_FOR_AGREED
#define may_copy(from, third) (runs(from) && (agreed[from] || !runs(third)))
#else
#define may_copy(from, third) runs(from)
#endif
#ifdef BACK_TO_ANY
#define may_go_back_to(from) runs(from)
#else
#define may_go_back_to(from) (runs(from) && agreed[from])
#endif

inline go_back(r, from) {
  assert(live[r] != 0 || kept[from] == 0 || none_was_right);
  copy(r, from)
}

proctype replica(byte r) {
  byte a = (r + 1) % 3, b = (r + 2) % 3, used;
end:
  do
  :: atomic {
      !over ->
      if
      :: r == FAULTY && runs(r) && faults < FAULTS -> live[r] = live[r] | bit(faults); faults++
      :: d_step { /* A cut. */
           runs(r) ->
           replace_checkpoint(r);
           kept[r] = live[r]; agreed[r] = false; since[r] = (copied(r) -> since[r] : 0)
         }
      :: up[0] && up[1] && up[2] -> up[r] = false; live[r] = 0
      :: d_step { !up[r] -> up[r] = true; if :: has[r] -> begin_life(r) :: else fi }
      :: d_step { has[r] && (has[a] || has[b]) && losses < LOSSES -> losses++; lose_state(r) }
      :: d_step { up[r] && !has[r] && may_copy(a, b) -> copy(r, a) }
      :: d_step { up[r] && !has[r] && may_copy(b, a) -> copy(r, b) }
      :: d_step { runs(r) && (doubted & bit(r)) -> begin_life(r) }
      :: d_step { runs(r) && (doubted & bit(r)) && may_go_back_to(a) -> go_back(r, a) }
      :: d_step { runs(r) && (doubted & bit(r)) && may_go_back_to(b) -> go_back(r, b) }
      :: d_step {
           runs(r) && (doubted & bit(r)) && (is_last_copy(r, a, b) || is_last_copy(r, b, a)) ->
           stand(r); j = 0
         }
      :: runs(r) -> /* It leads, and hears from those that are in step. */
         present = bit(r);
         if :: skip :: runs(a) -> present = present | bit(a) fi;
         if :: skip :: runs(b) -> present = present | bit(b) fi;
         if :: used = 0 :: used = 1 :: FAULTS > 1 -> used = 2 :: FAULTS > 1 -> used = 3 fi;
         d_step {
           for (i : 0 .. 2) { seen[i] = (used == 0 -> live[i] : live[i] & used) }
           if :: used == 0 -> sweep(r, a, b) :: else -> answer(r, a, b) fi;
           seen[0] = 0; seen[1] = 0; seen[2] = 0; present = 0; used = 0
         }
      fi;
      none_was_right = none_was_right || !is_right(0) && !is_right(1) && !is_right(2);
      i = 0; j = 0
    }
  od
}

init {
  atomic {
    hands[0] = 1; hands[1] = 2; hands[2] = 4;
    run replica(0); run replica(1); run replica(2)
  }
}
