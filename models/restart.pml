/* Elections, commits and the restart rule (src/log/protocol/standing.cc).
 *
 * Claim: whoever leads holds everything that a gateway has shown to clients, and gateways never
 * show two histories. Replicas restart and forget their votes; one may come back with an older log.
 *
 * Each step is one replica acting on one message, which is read from its sender's state. What can
 * be stale in the real protocol (votes, acknowledgments, witnesses' reports) is kept in variables of
 * its own. An old log is a prefix of the present one, and entries are durable at once.
 *
 * Broken variants:
 *   NO_WITNESSES    a restarted replica votes at once
 *   NO_FLOOR        it learns the epoch from its witnesses, but not the position
 *   NO_FENCE        on the path with one peer, the gateway's report is taken as it is
 *   NEXT_EPOCH      on that path the gateway fences first, but with the next epoch, not a new era
 *   NO_VOUCHING     a peer that is asked to open an era counts in it at once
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
#ifndef GATEWAY_RESTARTS
#define GATEWAY_RESTARTS 0
#endif

#define ERA 15 /* A multiple of three, with room for every election. */
#define era_of(e) ((e) - (e) % ERA)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define entry(r, i) entries[(r) * LENGTH + (i)]
#define last(r) (length[r] == 0 -> 0 : entry(r, length[r] - 1) * 4 + length[r])
#define threshold(r) max(last(r), floor[r])
#define acked(leader, r) acks[(leader) * 3 + (r)]
#ifdef NO_VOUCHING
#define counts(r) recovered[r]
#else
#define counts(r) (recovered[r] && era_of(epoch[r]) <= vouched[r])
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define VOTED_FOR 2 /* A vote is on its way to it. */
#define LEADER 3

byte epoch[3], role[3], length[3], floor[3], vouched[3], wanted[3], acks[9];
byte entries[3 * LENGTH]; /* An entry is its epoch, and a mark for the life that wrote it. */
byte marks[3 * LENGTH];
byte life[3];
byte heard[3]; /* Which peers have testified, as bits. */
bool recovered[3] = true;
byte gateway_epoch, gateway_stamp, gateway_grants = 7;
bool gateway_witness = true;
byte shown, shown_epoch, shown_entries[LENGTH], shown_marks[LENGTH];
byte elections, restarts, gateway_restarts;
bool disk_lost;
hidden byte i, value;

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
  length[r] = kept;
  for (i : kept .. LENGTH - 1) { entry(r, i) = 0; marks[r * LENGTH + i] = 0 }
}

inline holds_what_was_shown(r) {
  assert(length[r] >= shown);
  for (i : 1 .. shown) {
    assert(entry(r, i - 1) == shown_entries[i - 1] && marks[r * LENGTH + i - 1] == shown_marks[i - 1])
  }
}

inline recover(r, position) {
  recovered[r] = true;
  heard[r] = 0;
  wanted[r] = 0;
#ifdef NO_FLOOR
  floor[r] = 0
#else
  floor[r] = (position > last(r) -> position : 0)
#endif
}

/* The peer `p` learns of the new incarnation of `r`, and answers. */
inline testify(r, p) {
  adopt(r, epoch[p]);
  acked(p, r) = 0;
  heard[r] = heard[r] | (1 << p)
}

inline restart(r) {
  restarts++;
  life[r]++;
  resign(r);
  /* Only an era is sure to have reached the disk, and the epochs of entries. */
  epoch[r] = max(era_of(epoch[r]), last(r) / 4);
  heard[r] = 0; wanted[r] = 0; vouched[r] = 0;
#ifdef NO_WITNESSES
  vouched[r] = 255
#else
  recovered[r] = false
#endif
}

/* What `r` does alone, or with the gateway. */
active [3] proctype replica() {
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
      if
      :: epoch[r] >= shown_epoch -> holds_what_was_shown(r)
      :: else
      fi
    }
  :: d_step { /* Logs an entry. */
      role[r] == LEADER && length[r] < LENGTH ->
      entry(r, length[r]) = epoch[r];
      marks[r * LENGTH + length[r]] = life[r];
      length[r]++
    }
  :: d_step { /* Commits, and sends output through the gateway. */
      role[r] == LEADER && length[r] > 0 && entry(r, length[r] - 1) == epoch[r] &&
      (acked(r, (r + 1) % 3) == length[r] || acked(r, (r + 2) % 3) == length[r]) &&
      epoch[r] >= gateway_epoch && gateway_grants == 7 ->
      holds_what_was_shown(r);
      shown = length[r];
      shown_epoch = epoch[r];
      for (i : 0 .. LENGTH - 1) {
        shown_entries[i] = entry(r, i); shown_marks[i] = marks[r * LENGTH + i]
      }
      gateway_epoch = epoch[r];
      gateway_stamp = last(r);
      gateway_witness = true
    }
  :: d_step { /* The gateway hears a grant. Two from replicas that count make a lease. */
      epoch[r] > gateway_epoch || (counts(r) && (gateway_grants & (1 << r)) == 0) ->
      gateway_epoch = max(gateway_epoch, epoch[r]);
      if
      :: counts(r) && (gateway_grants & ~(1 << r)) != 0 -> gateway_grants = 7
      :: counts(r) && (gateway_grants & ~(1 << r)) == 0 -> gateway_grants = 1 << r
      :: else
      fi
    }
  :: d_step { restarts < RESTARTS -> restart(r) }
  :: d_step { /* Restarts with an old disk. */
      restarts < RESTARTS && !disk_lost ->
      disk_lost = true;
      value = (length[r] > 0 -> length[r] - 1 : 0);
      cut(r, value);
      epoch[r] = 0; floor[r] = 0;
      restart(r)
    }
#if LENGTH > 1
  :: d_step { /* And with an older one. */
      restarts < RESTARTS && !disk_lost && length[r] > 1 ->
      disk_lost = true;
      cut(r, 0);
      epoch[r] = 0; floor[r] = 0;
      restart(r)
    }
#endif
  :: d_step { /* Both peers have testified. */
      !recovered[r] && (heard[r] | (1 << r)) == 7 ->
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
      !counts(r) && (recovered[r] || heard[r] != 0) && gateway_witness && wanted[r] == 0 &&
      era_of(max(epoch[r], gateway_epoch)) + ERA < ERAS * ERA ->
      adopt(r, gateway_epoch);
#ifdef NEXT_EPOCH
      wanted[r] = epoch[r] + 1
#else
      wanted[r] = era_of(epoch[r]) + ERA
#endif
    }
  :: d_step { /* The gateway has fenced off everything before that. */
      wanted[r] != 0 && gateway_witness && gateway_epoch > wanted[r] ->
      vouched[r] = max(vouched[r], era_of(wanted[r]));
      adopt(r, gateway_epoch);
      recover(r, gateway_stamp)
    }
#endif
  od
}

/* What `r` does on hearing from `p`. */
active [6] proctype link() {
  byte r = (_pid - 3) / 2;
  byte p = ((_pid - 3) / 2 + 1 + (_pid - 3) % 2) % 3;
end:
  do
  :: d_step { epoch[p] > epoch[r] -> adopt(r, epoch[p]) }
  :: d_step { /* Votes. */
      role[p] == CANDIDATE && epoch[p] >= epoch[r] && recovered[r] && last(p) >= threshold(r) &&
      (counts(r) && era_of(epoch[p]) == era_of(epoch[r])) ->
      adopt(r, epoch[p]);
      role[p] = VOTED_FOR
    }
  :: d_step { /* Takes the leader's next entry. It is counted only if this replica counts. */
      role[p] == LEADER && epoch[p] == epoch[r] && counts(r) && acked(p, r) < length[p] ->
      value = 0;
      do
      :: value < length[r] && value < length[p] && entry(r, value) == entry(p, value) &&
         marks[r * LENGTH + value] == marks[p * LENGTH + value] -> value++
      :: else -> break
      od;
      if
      :: value < length[p] ->
         cut(r, value);
         entry(r, value) = entry(p, value);
         marks[r * LENGTH + value] = marks[p * LENGTH + value];
         value++;
         length[r] = value
      :: else
      fi;
      acked(p, r) = value;
      floor[r] = (floor[r] > last(r) -> floor[r] : 0)
    }
  :: d_step {
      !recovered[r] && (heard[r] & (1 << p)) == 0 ->
      testify(r, p);
      floor[r] = max(floor[r], threshold(p))
    }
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

active proctype gateway() {
end:
  do
  :: d_step {
      gateway_restarts < GATEWAY_RESTARTS ->
      gateway_restarts++;
      gateway_epoch = 0; gateway_stamp = 0; gateway_grants = 0; gateway_witness = false
    }
  od
}
