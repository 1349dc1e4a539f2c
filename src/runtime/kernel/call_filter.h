// The seccomp filters that a thread's calls must pass. Each is a classic BPF program.
#pragma once

#include <linux/seccomp.h>

#include <vector>

#include "runtime/kernel/object.h"

namespace understudy::runtime {

// It never changes, so all the threads that inherit it share it.
class CallFilter : public Saved<CallFilter, Object> {
 public:
  static constexpr std::string_view kKind = "seccomp filter";

  // As sock_filter.
  struct Instruction {
    uint16_t code = 0;
    uint8_t if_true = 0;
    uint8_t if_false = 0;
    uint32_t operand = 0;
  };
  using Program = std::vector<Instruction>;

  // Whether Linux would take it. If so, it ends, and reads nothing that it has not been given.
  static bool is_valid(const Program& program);

  CallFilter() = default;
  CallFilter(Program program, Ref<CallFilter> previous)
      : program_(std::move(program)), previous_(std::move(previous)) {}

  // The strictest answer of this one and those before it. Of equals, the latest one's.
  uint32_t judge(const seccomp_data& call) const;
  size_t size() const { return program_.size(); }
  const CallFilter* previous() const { return previous_.get(); }

  void fields(auto& archive) { archive(program_, previous_); }

 private:
  uint32_t run(const seccomp_data& call) const;

  Program program_;
  Ref<CallFilter> previous_;
};

// Kept by clone and exec.
struct Confinement {
  // As PR_GET_SECCOMP gives it.
  int mode() const {
    return is_strict ? SECCOMP_MODE_STRICT : filter ? SECCOMP_MODE_FILTER : SECCOMP_MODE_DISABLED;
  }
  size_t count_filters() const;

  Ref<CallFilter> filter;
  bool is_strict = false;
  bool no_new_privileges = false;
};

}  // namespace understudy::runtime
