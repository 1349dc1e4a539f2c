#include "runtime/loop/dispatch.h"

#include <sys/syscall.h>

#include <array>
#include <map>

#include "base/report.h"
#include "runtime/fs/calls.h"
#include "runtime/fs/fs.h"
#include "runtime/host/host.h"
#include "runtime/io/calls.h"
#include "runtime/kernel/prefetcher.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/memory/calls.h"
#include "runtime/process/calls.h"
#include "runtime/process/exec.h"
#include "runtime/process/resource_limits.h"
#include "runtime/process/seccomp.h"
#include "volume/tree.h"
#include "runtime/loop/probe.h"

namespace understudy::runtime {
namespace {

enum Support : uint8_t { kFull, kPartial, kRefused };

struct Call {
  Result (*handler)(Thread&) = nullptr;
  Support support = kRefused;
  const char* caveat = "";
};

constexpr size_t kCallNumbers = 512;

bool tracing = false;

std::array<uint64_t, 6> arguments_of(const Thread& thread) {
  const GeneralRegisters& registers = thread.registers.general;
  return {registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9};
}

template <class... Arguments, size_t... kIndices>
Result pass_arguments(Result (*handler)(Thread&, Arguments...), Thread& thread,
                      std::index_sequence<kIndices...>) {
  [[maybe_unused]] const std::array<uint64_t, 6> arguments = arguments_of(thread);
  return handler(thread, static_cast<Arguments>(arguments[kIndices])...);
}

template <class... Arguments>
Result pass_arguments(Result (*handler)(Thread&, Arguments...), Thread& thread) {
  return pass_arguments(handler, thread, std::index_sequence_for<Arguments...>());
}

constexpr auto kCalls = [] {
  std::array<Call, kCallNumbers> calls{};
#define CALL(name, function, level, text)                                                      \
  if (calls[SYS_##name].handler) throw Error("{} is in the table twice", #name);               \
  calls[SYS_##name] = {[](Thread& thread) { return pass_arguments(function, thread); }, level, \
                       text};
#include "runtime/fs/calls.def"
#include "runtime/io/calls.def"
#include "runtime/memory/calls.def"
#include "runtime/process/calls.def"
#undef CALL
  return calls;
}();

constexpr auto kNames = [] {
  std::array<const char*, kCallNumbers> names{};
#define NAME(number, name) names[number] = #name;
#include "call_names.def"
#undef NAME
  return names;
}();

std::string name_of(uint32_t number) {
  return number < kCallNumbers && kNames[number] ? kNames[number] : fmt::format("{}", number);
}

Result run_handler(Thread& thread, uint32_t number) {
  try {
    if (!thread.process->memory) return exec_first_program(thread);
    if (number < kCallNumbers && kCalls[number].handler) return kCalls[number].handler(thread);
    return unsupported(ENOSYS, "system call {}", name_of(number));
  } catch (const CallEnded& ended) {
    return ended.result;
  } catch (const volume::Lost& loss) {
    notice("{}, so calls that need it fail with EIO", loss.what());
    return -EIO;
  }
}

// A call that has blocked was let in when it began, whatever filters its thread has had since.
Result run_call(Thread& thread, uint32_t number) {
  if (thread.confinement.mode() != SECCOMP_MODE_DISABLED && !thread.call.has_blocked) {
    if (const auto result = screen_call(thread, number, arguments_of(thread))) return *result;
  }
  const Result result = run_handler(thread, number);
  return result == -ENOSPC ? fs::refuse_or_await_room(thread) : result;
}

Result run_traced(Thread& thread, uint32_t number) {
  const std::string call = fmt::format("[{}] {}({:#x})", thread.tid, name_of(number),
                                       fmt::join(arguments_of(thread), ", "));
  const Result result = run_call(thread, number);
  const std::string outcome = is_blocked(result) ? "blocked"
                              : result < 0       ? std::strerror(static_cast<int>(-result))
                                                 : fmt::format("{:#x}", result);
  report_line("trace", fmt::format("{} = {}", call, outcome));
  return result;
}

}  // namespace

Result dispatch(Thread& thread) {
  const auto number = static_cast<uint32_t>(thread.registers.general.rax);
  prefetcher.step();
  host.clocks.tick();
  charge_processor_time(*thread.process);
  charge_work(1);
  const int64_t began = rnow();
  const int tid = thread.tid;
  const uint64_t a = number == SYS_futex || number == SYS_fcntl || number == SYS_mmap || number == SYS_munmap ? thread.registers.general.rsi : thread.registers.general.rdi;
  const Result result = tracing ? run_traced(thread, number) : run_call(thread, number);
  rec(number + (is_blocked(result) ? 1000 : 0), tid, result, a, began);
  host.digest.add(number);
  host.digest.add(result);
  return result;
}

void trace_calls() {
  tracing = true;
}

std::string describe_calls() {
  constexpr std::array kLevels{"full", "partial", "refused"};
  std::map<std::string, const Call*> served;
  std::vector<std::string> others;
  for (uint32_t number = 0; number < kCallNumbers; ++number) {
    if (kCalls[number].handler) {
      served[name_of(number)] = &kCalls[number];
    } else if (kNames[number]) {
      others.push_back(fmt::format("`{}`", kNames[number]));
    }
  }
  std::sort(others.begin(), others.end());
  std::string text =
      "# System calls\n\n"
      "This page is the output of `understudy-runtime --system-calls`, which prints the table that "
      "dispatch uses. No call reaches the host's kernel. A refused call fails as it may on Linux, "
      "and servers are expected to do without it.\n\n"
      "| Call | Support | Caveat |\n|---|---|---|\n";
  for (const auto& [name, call] : served) {
    text += fmt::format("| `{}` | {} | {} |\n", name, kLevels[call->support], call->caveat);
  }
  return text + fmt::format(
                    "\n## Not supported\n\nThese and any newer calls fail with ENOSYS, and are "
                    "reported by name in the replica's log.\n\n{}\n",
                    fmt::join(others, ", "));
}

}  // namespace understudy::runtime
