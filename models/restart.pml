/* Elections, commits, the restart rule, and running an entry before it commits (src/log/protocol).
 *
 * Claims: whoever leads holds everything that a gateway has shown to clients, and gateways never
 * show two histories. An entry that has run is replaced only if a replica restarted after it was
 * logged.
 *
 * Replicas restart, and forget their votes, their floors and the entries that were only in memory.
 * One may come back with an older log. With POWER_LOSS, the last restart is of all three.
 *
 * Each step is one replica acting on one message, which is read from its sender's state. What can
 * be stale in the real protocol (votes, acknowledgments, witnesses' reports) is kept in variables
 * of its own. An entry runs as soon as it may. A disk holds a prefix of the log in memory, or with
 * WRITE_AT_ONCE all of it, which leaves room for other bounds.
 *
 * With COMMANDS, replies also leave without passing the gateway, once all three disks hold them.
 * With GATEWAY_LEAVES, a second gateway passes output until it is removed, and the first is stamped
 * at any time. With GATEWAY_VISITS, a second one is added and then removed, and a replica may
 * return with a file that lacks it at any time.
 *
 * With POOL_LEFT and POOL_JOINED, the group moves to a pool that shares no gateway with its first,
 * by way of a file that lists both or at once. A restarted replica's file names the pool that was
 * left, or the one that was joined. The other pool is never fenced.
 *
 * With CLEAN_STOP, the first restart is of a replica that seals its disk and names one peer as its
 * keeper. Its disk may go back to that seal at any later restart.
 *
 * With TWO_OLD, two disks go back at once. Only the gateway's stamp can then stop a leader.
 *
 * With LOST_LOGS, any number of logs are emptied or cut short, and their replicas know it. Such a
 * replica borrows its floor, and is whole again once its log has reached that. A replica that counts
 * may open an era to lower its floor. Faults begin once an entry of epoch 1 has been shown.
 *
 * Broken variants:
 *   WHOLE_AT_ONCE    a lost log is whole as soon as it has a floor
 *   WHOLE_AT_RESTART or once its replica has restarted
 *   ANY_WITNESS      it takes the end of the log of a peer whose own floor is borrowed
 *   ALL_PRESENT      or of any peer, if both are present
 *   REPLY_AT_COMMIT  a command's reply leaves as soon as it is committed
 *   NO_ROSTER        the first gateway testifies though its stamp is from before the removal, or a
 *                    pool does though the roster has changed since
 *   NO_ADMISSION     a gateway that is added passes output at once
 *   ANY_KEEPER       either peer can vouch for a seal
 *   ANY_ERA          a seal holds though the gateway has been in a later era
 *   BY_ORDER         the gateway's stamp counts as reached by any log that ends later
 *   BY_LATER_EPOCH   or unless the entry in its place is of its epoch or a later one
 *   NO_WITNESSES     a restarted replica votes at once
 *   NO_FLOOR         it learns the epoch from its witnesses, but not the position
 *   OWN_UNSAID       a witness leaves out all that it logged itself, even if it has shown that
 *   NO_FENCE         on the path with one peer, the gateway's report is taken as it is
 *   NEXT_EPOCH       on that path the gateway fences first, but with the next epoch, not a new era
 *   NO_VOUCHING      a peer that is asked to open an era counts in it at once
 *   RUN_ALONE        a leader runs what only its own memory holds
 *   RUN_ON_ANYONE    or what a follower that does not count holds too
 *   RUN_INHERITED    or an inherited entry that none of its own epoch follows
 *   ACK_FROM_MEMORY  a follower acknowledges what is not on its disk
 *
 * A digest that outlives its entry must not be taken for the digest of another, or it blocks a new
 * primary. The chained checksum tells entries apart. These variants use epochs instead:
 *   BY_CLAIM_EPOCH   it is the same entry unless its epoch is later than the claim's
 *   BY_ENTRY_EPOCH   it is the same entry if it has the same epoch
 * With CLAIMS_WAIT, they make no claim until the epoch's first entry is committed.
 */
#ifndef LENGTH
#define LENGTH 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#ifndef ERAS
#define ERAS 2
#endif
#ifndef LOST_DISKS
#define LOST_DISKS 1
#endif
#ifndef GATEWAY_RESTARTS
#define GATEWAY_RESTARTS 0
#endif

#if defined(POOL_LEFT) || defined(POOL_JOINED)
#define POOLS
#endif
#if defined(GATEWAY_VISITS) || defined(POOLS)
#define ROSTERS
#endif

#define ERA 15 /* A multiple of three, with room for every election. */
#define era_of(e) ((e) - (e) % ERA)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
/* A log has a byte for each entry: its epoch, and how many restarts came before it. */
#define prefix(log, n) ((log) & ((1 << 8 * (n)) - 1))
#define size(log) ((log) >> 16 -> 3 : ((log) >> 8 -> 2 : ((log) -> 1 : 0)))
#define entry(log, n) (((log) << 8 >> 8 * (n)) & 255)
#define epoch_at(log, n) (entry(log, n) / 4)
#define extends(long, short) (prefix(long, size(short)) == (short))
#define shared(a, b) (prefix(a ^ b, 1) -> 0 : (prefix(a ^ b, 2) -> 1 : (a ^ b -> 2 : 3)))
#define matched(r, p) min(shared(log[r], log[p]), size(log[r]))
#define position(r, n) (epoch_at(log[r], n) * 4 + (n))
#define last(r) position(r, size(log[r]))
#define threshold(r) max(last(r), floor[r])
#define acked(leader, r) acks[(leader) * 3 + (r)]
#ifdef NO_VOUCHING
#define counts(r) recovered[r]
#else
#define counts(r) (recovered[r] && era_of(epoch[r]) <= vouched[r])
#endif

#define median(a, b, c) max(min(a, b), min(max(a, b), c))
#define on_two_disks(r) median(durable[r], acked(r, (r + 1) % 3), acked(r, (r + 2) % 3))
#define has_committed(r) (role[r] == LEADER && epoch_at(log[r], on_two_disks(r)) == epoch[r])
#define follows(r, p) (role[p] == LEADER && epoch[p] == epoch[r])
#ifdef ACK_FROM_MEMORY
#define acknowledgeable(r, p) matched(r, p)
#else
#define acknowledgeable(r, p) min(matched(r, p), durable[r])
#endif
#if defined(BY_CLAIM_EPOCH)
#define binds(r) (epoch_at(log[r], size(claim)) <= claim_epoch)
#elif defined(BY_ENTRY_EPOCH)
#define binds(r) (epoch_at(log[r], size(claim)) == epoch_at(claim, size(claim)))
#endif

/* Only a leader can break a claim, so the search ends when there can be none. */
#define may_be_led (elections < ELECTIONS || role[0] || role[1] || role[2])

#define FOLLOWER 0
#define CANDIDATE 1
#define VOTED_FOR 2 /* A vote is on its way to it. */
#define LEADER 3

int log[3];
byte epoch[3], role[3], durable[3], floor[3], vouched[3], wanted[3], acks[9];
byte heard[3]; /* Which peers have testified, as bits. */
bool recovered[3] = true;
byte gateway_epoch, gateway_stamp, gateway_grants = 7;
bool gateway_witness = true;
#ifdef GATEWAY_LEAVES
bool second_gateway = true, stamp_names_second = true;
#endif
#ifdef GATEWAY_VISITS
byte roster, stamped_roster, known_roster[3]; /* The second gateway is in roster 1. */
#ifdef NO_ADMISSION
#define second_gateway (roster == 1)
#else
#define second_gateway \
  (roster == 1 && (stamped_roster == 1 || known_roster[0] + known_roster[1] + known_roster[2] == 3))
#endif
#endif
#ifdef POOLS
#define BOTH 1
#define MOVED 2
byte roster, stamped_roster, known_roster[3];
bool settled, old_pool_knows; /* By a stamp that names both. */
#ifdef NO_ADMISSION
#define is_admitted true
#else
#define is_admitted settled
#endif
#define has_stored(r, p) (epoch[(p) % 3] == epoch[r] && known_roster[(p) % 3] == known_roster[r])
#define uses_old(r) (known_roster[r] < MOVED)
#define uses_new(r) (known_roster[r] >= BOTH && is_admitted)
#endif
#if defined(POOL_LEFT)
#define uses_gateway(r) uses_old(r)
#define uses_other(r) uses_new(r)
#elif defined(POOL_JOINED)
#define uses_gateway(r) uses_new(r)
#define uses_other(r) uses_old(r)
#else
#define uses_gateway(r) true
#endif
#if defined(POOL_LEFT) && defined(NO_ROSTER)
#define gateway_testifies (gateway_witness && stamped_roster == 0)
#elif defined(POOL_LEFT)
#define gateway_testifies (gateway_witness && stamped_roster == 0 && known_roster[r] == 0)
#elif defined(POOL_JOINED) && defined(NO_ROSTER)
#define gateway_testifies (gateway_witness && stamped_roster >= BOTH)
#elif defined(POOL_JOINED)
#define gateway_testifies (gateway_witness && stamped_roster == MOVED)
#elif defined(GATEWAY_LEAVES) && !defined(NO_ROSTER)
#define gateway_testifies (gateway_witness && !stamp_names_second)
#elif defined(GATEWAY_LEAVES)
#define gateway_testifies (gateway_witness && !second_gateway)
#elif defined(GATEWAY_VISITS)
#define gateway_testifies (gateway_witness && stamped_roster != 1 && stamped_roster >= known_roster[r])
#else
#define gateway_testifies gateway_witness
#endif
#ifdef CLEAN_STOP
#define SEALER 0
int sealed_log;
byte keeper, sealed_epoch, sealed_floor;
bool has_seal;
byte lives_met[3]; /* Of the sealer's since. Two stands for any that void the seal. */
#ifdef ANY_KEEPER
#define keeps(p) true
#else
#define keeps(p) (p == keeper)
#endif
#ifdef ANY_ERA
#define seal_is_recent true
#else
#define seal_is_recent (gateway_witness && era_of(gateway_epoch) <= era_of(sealed_epoch))
#endif
#endif
#ifdef LOST_LOGS
#define WHOLE 0
#define INCOMPLETE 1
#define BORROWED 2
#define JUST_LOST 3
#define MET 8 /* In `heard`: a peer that is no witness. */
byte lack[3];
#define is_whole(r) (lack[r] == WHOLE)
#define is_witness(p) (lack[p] != INCOMPLETE)
#define wants_era(r) (!counts(r) || floor[r] > max(last(r), gateway_stamp))
#if defined(ANY_WITNESS)
#define may_lend(p) is_witness(p)
#elif defined(ALL_PRESENT)
#define may_lend(p) (is_whole(p) || !(is_whole(0) || is_whole(1) || is_whole(2)))
#else
#define may_lend(p) is_whole(p)
#endif
#else
#define is_whole(r) true
#define is_witness(p) true
#define wants_era(r) !counts(r)
#endif
#define is_fenced(r) (wanted[r] != 0 && gateway_testifies && gateway_epoch > wanted[r])
#define in_its_place(r) position(r, size(shown))
#if defined(BY_ORDER)
#define may_serve(r) (last(r) >= gateway_stamp)
#elif defined(TWO_OLD)
#ifdef BY_LATER_EPOCH
#define may_differ(r) (in_its_place(r) >= gateway_stamp)
#else
#define may_differ(r) (last(r) / 4 >= gateway_stamp / 4)
#endif
#define has_lost(r) \
  (size(log[r]) < size(shown) -> last(r) / 4 > gateway_stamp / 4 \
                               : may_differ(r) && !extends(log[r], shown))
#define may_serve(r) (last(r) >= gateway_stamp && !has_lost(r))
#else
#define may_serve(r) true
#endif
int shown, ran, claim; /* `ran` is the most that any replica ran since the last restart. */
byte shown_epoch, ran_epoch, claim_epoch;
byte elections, restarts, gateway_restarts, lost_disks;
hidden byte value;

inline resign(r) {
  role[r] = FOLLOWER;
  acked(r, 0) = 0; acked(r, 1) = 0; acked(r, 2) = 0
}

inline adopt(r, e) {
  if
  :: e > epoch[r] -> epoch[r] = e; resign(r)
  :: else
  fi
}

inline cut(r, kept) {
  log[r] = prefix(log[r], kept);
  durable[r] = min(durable[r], kept)
}

inline write(r, n) {
  durable[r] = n;
#ifdef LOST_LOGS
  lack[r] = (lack[r] == BORROWED && floor[r] <= position(r, durable[r]) -> WHOLE : lack[r]);
#endif
  floor[r] = (floor[r] > position(r, durable[r]) -> floor[r] : 0)
}

inline appended(r) {
#ifdef WRITE_AT_ONCE
  write(r, size(log[r]))
#else
  skip
#endif
}

/* The first `n` entries of the leader `p` are run, by it or by a follower. */
inline run_through(p, n) {
  if
  :: entry(log[p], n) % 4 != restarts
  :: else ->
     if
     :: extends(ran, prefix(log[p], n))
     :: else ->
        assert(extends(log[p], ran));
        ran = prefix(log[p], n);
        ran_epoch = epoch[p]
     fi
  fi
}

/* Both run what they hold in memory, and the follower acknowledges what is on its disk. */
inline answer(r, p) {
  value = matched(r, p);
  if
  ::
#ifndef RUN_ON_ANYONE
     counts(r) &&
#endif
#ifndef RUN_INHERITED
     epoch_at(log[p], value) == epoch[p] &&
#endif
     value > 0 -> run_through(p, value)
  :: else
  fi;
  value = acknowledgeable(r, p);
  if
  :: counts(r) && epoch_at(log[p], value) == epoch[p] -> acked(p, r) = value
  :: else
  fi
}

inline confirm(r) {
  assert(extends(log[r], shown));
  value = on_two_disks(r);
  shown = prefix(log[r], value);
  shown_epoch = epoch[r]
}

inline recover(r, reported) {
  recovered[r] = true;
  heard[r] = 0;
  wanted[r] = 0;
#if defined(WHOLE_AT_ONCE)
  lack[r] = WHOLE;
#elif defined(LOST_LOGS)
  lack[r] = (!is_whole(r) && reported > position(r, durable[r]) -> BORROWED : WHOLE);
#endif
#ifdef NO_FLOOR
  floor[r] = 0
#else
  floor[r] = (reported > position(r, durable[r]) -> reported : 0)
#endif
}

inline recover_in_new_era(r, reported) {
  vouched[r] = max(vouched[r], era_of(wanted[r]));
  adopt(r, gateway_epoch);
  recover(r, reported)
}

/* Into `value`. It leaves out what `p` logged itself and has not shown, which is at least what the
 * code leaves out. */
inline testimony_of(p) {
  value = durable[p];
  do
  :: value > 0 &&
#ifndef OWN_UNSAID
     !extends(shown, prefix(log[p], value)) &&
#endif
     epoch_at(log[p], value) % 3 == p -> value--
  :: else -> break
  od;
  value = max(position(p, value), floor[p])
}

/* The peer `p` learns of the new incarnation of `r`, and answers. */
inline testify(r, p) {
  adopt(r, epoch[p]);
  acked(p, r) = 0;
#ifdef ROSTERS
  known_roster[r] = max(known_roster[r], known_roster[p]);
#endif
#ifdef CLEAN_STOP
  lives_met[p] = (r == SEALER -> max(lives_met[p], 1) : lives_met[p]);
#endif
  heard[r] = heard[r] | (1 << p)
}

inline restart(r) {
#ifdef CLEAN_STOP
  lives_met[1] = (r == 1 || (r == SEALER && lives_met[1]) -> 2 : lives_met[1]);
  lives_met[2] = (r == 2 || (r == SEALER && lives_met[2]) -> 2 : lives_met[2]);
  has_seal = has_seal && r != SEALER;
#endif
  ran = 0; ran_epoch = 0;
  cut(r, durable[r]);
  resign(r);
  /* Only an era is sure to have reached the disk, and the epochs of entries. */
  epoch[r] = max(era_of(epoch[r]), last(r) / 4);
  heard[r] = 0; wanted[r] = 0; vouched[r] = 0;
#ifdef LOST_LOGS
  floor[r] = (lack[r] == BORROWED -> floor[r] : 0);
#else
  floor[r] = 0;
#endif
#ifdef WHOLE_AT_RESTART
  lack[r] = (lack[r] == BORROWED -> WHOLE : lack[r]);
#endif
#ifdef NO_WITNESSES
  vouched[r] = 255
#else
  recovered[r] = false
#endif
}

inline crash(r) {
  restarts++;
  lost_disks = (restarts < RESTARTS -> lost_disks : 0);
#ifdef POWER_LOSS
  if
  :: restarts == RESTARTS -> restart(0); restart(1); restart(2)
  :: else -> restart(r)
  fi
#else
  restart(r)
#endif
}

inline age_disk(r) {
  lost_disks++;
  epoch[r] = 0;
#ifdef ROSTERS
  known_roster[r] = 0;
#endif
  if
  :: durable[r] = 0
  :: durable[r] > 1 -> durable[r] = 1
  :: durable[r] > 2 -> durable[r] = 2
  fi
}

#ifdef LOST_LOGS
inline lose_log(r) {
  age_disk(r);
  lack[r] = JUST_LOST
}

inline start_if_lost(r) {
  if
  :: lack[r] == JUST_LOST -> lack[r] = INCOMPLETE; restart(r)
  :: else
  fi
}
#endif

#ifdef CLEAN_STOP
inline start_from_seal() {
  restarts++;
  restart(SEALER);
  log[SEALER] = sealed_log;
  durable[SEALER] = size(sealed_log);
  epoch[SEALER] = sealed_epoch;
  floor[SEALER] = sealed_floor;
  has_seal = true
}
#define may_crash (restarts > 0 && restarts < RESTARTS)
#elif defined(LOST_LOGS)
#define may_crash (shown && epoch_at(shown, 1) == 1 && restarts < RESTARTS)
#else
#define may_crash (restarts < RESTARTS)
#endif

/* What `r` does alone, or with the gateway. */
active [3] proctype replica() provided (may_be_led) {
  byte r = _pid;
end:
  do
  :: d_step { /* Stands. */
      counts(r) && last(r) >= floor[r] && elections < ELECTIONS ->
      elections++;
      value = epoch[r] + 1 + (r + 3 - (epoch[r] + 1) % 3) % 3;
      adopt(r, value);
      role[r] = CANDIDATE
    }
  :: d_step { /* Wins. */
      role[r] == VOTED_FOR && counts(r) ->
      role[r] = LEADER;
#ifndef TWO_OLD
      if
      :: epoch[r] >= shown_epoch -> assert(extends(log[r], shown))
      :: else
      fi
#endif
    }
  :: d_step { /* Logs an entry. */
      role[r] == LEADER && size(log[r]) < LENGTH ->
      log[r] = log[r] | (epoch[r] * 4 + restarts) << 8 * size(log[r]);
      appended(r);
#ifdef RUN_ALONE
      run_through(r, size(log[r]))
#endif
    }
  :: d_step { /* A write finishes. */
      durable[r] < size(log[r]) ->
      write(r, durable[r] + 1);
      if
      :: epoch[r] % 3 != r && follows(r, epoch[r] % 3) -> answer(r, epoch[r] % 3)
      :: else
      fi
    }
  :: d_step { /* Commits, and sends acknowledgments and output through the gateway. */
      has_committed(r) && epoch[r] >= gateway_epoch && gateway_grants == 7 && may_serve(r) &&
      uses_gateway(r) ->
      assert(extends(log[r], shown));
#ifdef binds
      assert(epoch[r] < claim_epoch || size(claim) > size(log[r]) || !binds(r) ||
             extends(log[r], claim));
#endif
      value = max(on_two_disks(r), size(shown));
      shown = prefix(log[r], value);
      shown_epoch = epoch[r];
      gateway_epoch = epoch[r];
      gateway_stamp = position(r, value);
#ifdef GATEWAY_LEAVES
      stamp_names_second = second_gateway;
#endif
#ifdef ROSTERS
      stamped_roster = known_roster[r];
#endif
#ifdef POOL_LEFT
      old_pool_knows = old_pool_knows || known_roster[r] == BOTH;
#endif
      gateway_witness = true
    }
#ifdef POOLS
  :: d_step { /* Is given the next file, or the one after. */
      role[r] == LEADER && known_roster[r] == roster && roster < MOVED ->
      roster++;
      known_roster[r] = roster
    }
  :: d_step { /* Admits the new pool. */
      role[r] == LEADER && known_roster[r] >= BOTH && !settled &&
      has_stored(r, r + 1) + has_stored(r, r + 2) + old_pool_knows >= 2 ->
      settled = true
    }
  :: d_step { /* Sends output through the other pool. */
      has_committed(r) && uses_other(r) && on_two_disks(r) > size(shown) -> confirm(r)
    }
#endif
#ifdef POOL_JOINED
  :: d_step { has_committed(r) && known_roster[r] == BOTH -> old_pool_knows = true }
#endif
#ifdef GATEWAY_VISITS
  :: d_step { /* Is given the next file. */
      role[r] == LEADER && known_roster[r] == roster && roster < 2 ->
      roster++;
      known_roster[r] = roster
    }
#endif
#ifdef CLEAN_STOP
  :: atomic { /* Stops cleanly, and starts again. */
      r == SEALER && restarts == 0 && counts(r) ->
      if :: keeper = 1 :: keeper = 2 fi;
      d_step {
        sealed_log = log[r]; sealed_epoch = epoch[r]; sealed_floor = floor[r];
        start_from_seal()
      }
    }
  :: d_step { r == SEALER && may_crash -> start_from_seal() }
#endif
#ifdef COMMANDS
  :: d_step { /* Replies to a command. One that waits for the gateway is the step above. */
      has_committed(r) &&
#ifndef REPLY_AT_COMMIT
      min(durable[r], min(acked(r, (r + 1) % 3), acked(r, (r + 2) % 3))) == on_two_disks(r) &&
#endif
      on_two_disks(r) > size(shown) ->
      confirm(r)
    }
#endif
#if defined(GATEWAY_LEAVES) || defined(GATEWAY_VISITS)
  :: d_step { /* Sends output through the second gateway, which is fenced like the first. */
#ifdef GATEWAY_VISITS
      known_roster[r] == 1 &&
#endif
      second_gateway && has_committed(r) && epoch[r] >= gateway_epoch &&
      on_two_disks(r) > size(shown) ->
      confirm(r)
    }
#endif
  :: d_step { /* The gateway hears a grant. Two from replicas that count make a lease. */
      epoch[r] > gateway_epoch || (counts(r) && (gateway_grants & (1 << r)) == 0) ->
      gateway_epoch = max(gateway_epoch, epoch[r]);
      if
      :: counts(r) && (gateway_grants & ~(1 << r)) != 0 -> gateway_grants = 7
      :: counts(r) && (gateway_grants & ~(1 << r)) == 0 -> gateway_grants = 1 << r
      :: else
      fi
    }
  :: d_step { may_crash -> crash(r) }
#ifdef TWO_OLD
  :: atomic { may_crash -> age_disk(r); age_disk((r + 1) % 3); d_step { crash(r) } }
#endif
#ifdef LOST_LOGS
  :: atomic {
      may_crash ->
      lose_log(r);
      if :: lose_log((r + 1) % 3) :: skip fi;
      if :: lose_log((r + 2) % 3) :: skip fi;
      d_step {
        lost_disks = 0;
        start_if_lost(0); start_if_lost(1); start_if_lost(2);
        crash(r)
      }
    }
#endif
  :: atomic { may_crash && lost_disks < LOST_DISKS -> age_disk(r); d_step { crash(r) } }
  :: d_step { /* Both peers have testified. */
      !recovered[r] && (heard[r] | (1 << r)) % 8 == 7 ->
      value = floor[r];
      recover(r, value)
    }
  :: d_step { /* All three hold the era. */
      era_of(epoch[r]) > vouched[r] && era_of(epoch[0]) == era_of(epoch[1]) &&
      era_of(epoch[1]) == era_of(epoch[2]) ->
      vouched[r] = era_of(epoch[r])
    }
#if defined(NO_FENCE)
  :: d_step {
      !recovered[r] && heard[r] != 0 && gateway_witness ->
      adopt(r, gateway_epoch);
      value = max(floor[r], gateway_stamp);
      recover(r, value)
    }
#else
  :: d_step { /* One peer and the gateway have testified: it chooses where to go. */
      wants_era(r) && (recovered[r] || heard[r] != 0) && gateway_testifies && wanted[r] == 0 &&
      era_of(max(epoch[r], gateway_epoch)) + ERA < ERAS * ERA ->
      adopt(r, gateway_epoch);
#ifdef NEXT_EPOCH
      wanted[r] = epoch[r] + 1
#else
      wanted[r] = era_of(epoch[r]) + ERA
#endif
    }
  :: d_step { /* The gateway has fenced off everything before that. */
      is_fenced(r) && is_whole(r) -> recover_in_new_era(r, gateway_stamp)
    }
#endif
  od
}

/* What `r` does on hearing from `p`. */
active [6] proctype link() provided (may_be_led) {
  byte r = (_pid - 3) / 2;
  byte p = ((_pid - 3) / 2 + 1 + (_pid - 3) % 2) % 3;
end:
  do
  :: d_step { epoch[p] > epoch[r] -> adopt(r, epoch[p]) }
  :: d_step { /* Votes. */
      role[p] == CANDIDATE && epoch[p] >= epoch[r] && recovered[r] && last(p) >= threshold(r) &&
      (counts(r) && era_of(epoch[p]) == era_of(epoch[r])) ->
      adopt(r, epoch[p]);
#ifdef POOLS
      known_roster[p] = max(known_roster[p], known_roster[r]);
#endif
      role[p] = VOTED_FOR
    }
  :: d_step { /* Takes the leader's next entry, whether it counts or not. */
      follows(r, p) && matched(r, p) < size(log[p]) ->
      value = matched(r, p);
      assert(epoch[p] < ran_epoch || size(ran) <= value || shared(log[r], ran) <= value);
      cut(r, value);
      log[r] = prefix(log[p], value + 1);
      appended(r);
      answer(r, p)
    }
  :: d_step { follows(r, p) -> answer(r, p) }
#ifdef binds
  :: d_step { /* Stores a digest. One claim stands for all, and is never forgotten. */
      claim == 0 && epoch[r] % 3 == p && counts(r) &&
#ifdef CLAIMS_WAIT
      follows(r, p) && has_committed(p) &&
#endif
      durable[r] > 0 && epoch_at(log[r], durable[r]) == epoch[r] ->
      claim = prefix(log[r], durable[r]);
      claim_epoch = epoch[r]
    }
#endif
  :: d_step {
      !recovered[r] && (heard[r] & (1 << p)) == 0 && is_witness(p) ->
      testify(r, p);
      testimony_of(p);
      floor[r] = max(floor[r], value)
    }
#ifdef LOST_LOGS
  :: d_step {
      !recovered[r] && heard[r] == 0 && !is_witness(p) ->
      testify(r, p);
      heard[r] = MET
    }
  :: d_step { /* What a command was told of is in every whole log. */
      is_fenced(r) && !is_whole(r) && may_lend(p) ->
      acked(p, r) = (recovered[r] -> acked(p, r) : 0);
      testimony_of(p);
      value = max(gateway_stamp, min(value, last(p)));
      recover_in_new_era(r, value)
    }
#endif
#ifdef ROSTERS
  :: d_step { known_roster[p] > known_roster[r] -> known_roster[r] = known_roster[p] }
#endif
#ifdef CLEAN_STOP
  :: d_step { /* The keeper has met no life since the seal but this one. */
      r == SEALER && !recovered[r] && has_seal && keeps(p) && lives_met[p] == 1 && seal_is_recent ->
      vouched[r] = max(vouched[r], era_of(sealed_epoch));
      value = floor[r];
      recover(r, value)
    }
#endif
  :: d_step { /* A peer that counts vouches for its era. */
      counts(p) && era_of(epoch[p]) > vouched[r] ->
      adopt(r, epoch[p]);
      vouched[r] = era_of(epoch[p])
    }
  :: d_step { wanted[p] > epoch[r] -> adopt(r, wanted[p]) }
  :: d_step { /* Two disks hold the era, so its second epoch may be named. */
      wanted[r] != 0 && epoch[p] >= wanted[r] && epoch[r] == wanted[r] ->
      value = wanted[r] + 1;
      adopt(r, value)
    }
  od
}

active proctype gateway() provided (may_be_led) {
end:
  do
  :: d_step {
      gateway_restarts < GATEWAY_RESTARTS ->
      gateway_restarts++;
      gateway_epoch = 0; gateway_stamp = 0; gateway_grants = 0; gateway_witness = false
    }
#ifdef GATEWAY_LEAVES
  :: d_step { second_gateway -> second_gateway = false }
#endif
  od
}
