/* Which checkpoint stays while the logs are full (OwnMemory::checkpoint_must_stay).
 *
 * Claims, for three replicas that each want to cut all the time:
 *   1. One of them has an agreed checkpoint, which is what doubt.pml needs to end a doubt.
 *   2. They never all wait for each other: one may cut, or the leader has a sweep to run.
 * A replica knows of a peer only what that one last told it, and news may take any time. The disks
 * have room, the sweeps agree, and no disk is lost. A checkpoint is its place in the order of cuts.
 *
 * Broken variants:
 *   ANY_OTHER   a replica cuts if any peer has an agreed checkpoint, as an export does
 *   NO_TIE      of two agreed checkpoints of one entry, each stays
 */
#ifndef CUTS
#define CUTS 4
#endif

#define view(r, x) (3 * (r) + (x))
#if defined(ANY_OTHER)
#define is_newer(r, x) true
#elif defined(NO_TIE)
#define is_newer(r, x) (told_at[view(r, x)] > at[r])
#else
#define is_newer(r, x) (told_at[view(r, x)] > at[r] || told_at[view(r, x)] == at[r] && (x) > (r))
#endif
#define relieves(r, x) (told_agreed[view(r, x)] && is_newer(r, x))
#define may_cut_beside(r, a, b) \
  (agreed[r] && (relieves(r, a) || relieves(r, b)) || \
   !agreed[r] && told_agreed[view(r, a)] && told_agreed[view(r, b)])
#define may_cut(r) may_cut_beside(r, (r + 1) % 3, (r + 2) % 3)
#define stays(r) (agreed[r] && !cutting[r])
#define is_told(r, x) (told_at[view(r, x)] == at[x] && told_agreed[view(r, x)] == stays(x))
#define all_are_told \
  (is_told(0, 1) && is_told(0, 2) && is_told(1, 0) && is_told(1, 2) && is_told(2, 0) && \
   is_told(2, 1))
#define needs_sweep (agreed[0] + agreed[1] + agreed[2] < 2)

byte at[3], told_at[9], last;
bool agreed[3] = true, cutting[3], told_agreed[9] = true;

inline hear(r, x) {
  told_at[view(r, x)] = at[x]; told_agreed[view(r, x)] = stays(x)
}

proctype replica(byte r) {
  byte a = (r + 1) % 3, b = (r + 2) % 3;
end:
  do
  :: atomic {
      if
      :: hear(r, a)
      :: hear(r, b)
      :: !cutting[r] && may_cut(r) && last < CUTS -> cutting[r] = true
      :: cutting[r] ->
         if :: last++ :: at[r] < last fi;
         at[r] = last; agreed[r] = false; cutting[r] = false
      :: !cutting[r] && !cutting[a] -> agreed[r] = true; agreed[a] = true /* A sweep. */
      fi;
      assert(agreed[0] || agreed[1] || agreed[2]);
      assert(!all_are_told || cutting[0] || cutting[1] || cutting[2] || needs_sweep ||
             may_cut(0) || may_cut(1) || may_cut(2))
    }
  od
}

init {
  atomic { run replica(0); run replica(1); run replica(2) }
}
