// Which of the server's processes is to blame if the runtime dies now: the one whose carrier was
// killed, as by the host's OOM killer, and otherwise the one that has the turn. It takes no lock.
#pragma once

#include <array>
#include <atomic>

#include "runtime/carrier/carrier.h"
#include "runtime/host/replica.h"

namespace understudy::runtime {

class Blame {
 public:
  // Two carriers that share a place cost a wrong first guess at worst.
  void note_owner(pid_t carrier, int32_t process) {
    place_of(carrier).store({carrier, process}, std::memory_order_relaxed);
  }

  void note_running(int32_t process) {
    note_owner(Carrier::self().pid(), process);
    vitals().running_process.store(process, std::memory_order_relaxed);
  }

  void note_death(pid_t carrier) {
    const Owner owner = place_of(carrier);
    if (owner.carrier == carrier) vitals().dead_process = owner.process;
  }

 private:
  struct alignas(8) Owner {
    pid_t carrier = 0;
    int32_t process = 0;
  };

  std::atomic<Owner>& place_of(pid_t carrier) { return owners_[carrier % owners_.size()]; }

  std::array<std::atomic<Owner>, 32768> owners_{};
};

inline constinit Blame blame;

}  // namespace understudy::runtime
