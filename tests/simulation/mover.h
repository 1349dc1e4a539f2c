// The operator who moves seats to spare machines, and the faults that bear on that. A displaced
// holder runs on, with its old file, unless the operator is right that it is dead.
#pragma once

#include "tests/simulation/nemesis.h"

namespace understudy::simulation {

class Mover {
 public:
  Mover(Cluster& cluster, Nemesis& nemesis);

  // Does nothing while a move is under way, or if the promises would not cover one.
  void begin(Slot slot);
  std::vector<Nemesis::Fault> faults();
  // Whether the last newcomer holds its seat.
  bool is_done() const { return !moving_; }
  // Gives the file to some nodes that lack it, or to all.
  void spread_file(uint64_t odds = 1);

 private:
  enum class Way : uint8_t {
    kPlanned,      // `understudy move`.
    kDead,         // With `--dead`.
    kEditedFile,   // The nodes are given the file in any order, and some never.
    kSameAddress,  // The spare takes the old machine's.
  };

  struct Move {
    Slot slot = 0;
    Way way = Way::kPlanned;
    Duration began{};
  };

  void destroy(ReplicaMachine& machine);
  void prepare(ReplicaMachine& newcomer, const Place& place, bool must_be_empty);
  void press_on();
  ReplicaMachine& any_stayer(Slot moved);
  ReplicaMachine* any_displaced();
  void side_with(const ReplicaMachine& displaced, const ReplicaMachine& stayer);

  Cluster& cluster_;
  Nemesis& nemesis_;
  World& world_ = cluster_.world;
  Random& random_ = world_.random;
  // An operator who may take a live machine for dead. No gateway may then restart.
  const bool is_rash_ = random_.one_in(2);
  std::optional<Move> moving_;
  uint32_t addresses_ = 0;
};

}  // namespace understudy::simulation
