// What FXSAVE, XSAVE and XSAVEC store, as a function of a thread's registers alone.
//
// A real processor may call a part that holds zeros used or unused, and stores parts and pointers
// that the server was never shown. The real FXRSTOR and XRSTOR accept what is stored here.
#pragma once

#include <boost/container/static_vector.hpp>

#include "runtime/carrier/saved_state.h"

namespace understudy::runtime {

enum class SaveForm : uint8_t { kLegacy, kStandard, kCompact };

class StateSave {
 public:
  // The registers must outlive it. `mask` names the parts, as %edx:%eax does.
  StateSave(const Registers& registers, SaveForm form, uint64_t mask);
  StateSave(const StateSave&) = delete;

  size_t size() const { return size_; }
  void store(uint8_t* area) const;

 private:
  struct Piece {
    size_t offset = 0;
    ByteView bytes;
  };

  void add(size_t offset, ByteView bytes);
  void add_own(size_t start, size_t end);

  SavedState state_;
  size_t size_ = offsetof(SavedState, parts);
  uint64_t parts_left_alone_ = 0;
  boost::container::static_vector<Piece, 9> pieces_;
};

}  // namespace understudy::runtime
