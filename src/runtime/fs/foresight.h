// Tells from clients' input which reads the server will make, so that the disk works while those
// requests still wait for a thread. This is advice to the loader, and is not saved.
//
// It knows no protocol. After a cold read, it looks for the read's offset in recent input. The
// bytes around it there are a cue: wherever that connection sends them again, what lies between
// them is taken for another offset in that file. See journal/foreseen-reads.md.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "volume/inode.h"

namespace understudy::runtime::fs {

class Foresight {
 public:
  struct Read {
    volume::Inode file = 0;
    uint64_t offset = 0;
    uint64_t length = 0;

    bool operator==(const Read&) const = default;
  };

  // Calls `expect` with each read that the input seems to ask for.
  void hear(uint64_t connection, ByteView input, const std::function<void(const Read&)>& expect);
  // The server makes it.
  void see(const Read& read, bool is_cold);

 private:
  static constexpr size_t kMostCues = 8;  // Of one connection.

  struct [[gnu::packed]] Field {
    uint32_t before;
    uint64_t offset;
    uint32_t after;
  };
  struct Cue {
    uint32_t before = 0;
    uint32_t after = 0;
    volume::Inode file = 0;
    uint64_t length = 0;
    bool is_big_endian = false;
    uint32_t credit = 0;  // How many more reads it may name before one comes true.
  };
  struct Input {
    uint64_t connection = 0;
    size_t end = 0;
  };
  struct Heard {
    Bytes bytes;
    std::vector<Input> inputs;
  };
  struct Expected {
    Read read;
    uint64_t connection = 0;
  };

  Expected& slot_for(const Read& read);
  bool learn(const Heard& heard, const Read& read, bool is_big_endian);
  void add(uint64_t connection, Cue cue);

  Heard lately_, earlier_;
  boost::unordered_flat_map<uint64_t, boost::container::static_vector<Cue, kMostCues>> cues_;
  std::vector<Expected> expected_{1024};
  uint32_t vain_searches_ = 0;  // In a row, with those that were left out.
};

}  // namespace understudy::runtime::fs
