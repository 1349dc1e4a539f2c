#include "runtime/kernel/call_filter.h"

#include <linux/filter.h>

#include <array>
#include <bit>

namespace understudy::runtime {
namespace {

using Instruction = CallFilter::Instruction;
using Words = std::array<uint32_t, sizeof(seccomp_data) / sizeof(uint32_t)>;

static_assert(sizeof(Instruction) == sizeof(sock_filter));

constexpr uint32_t kWordBits = 32;

bool is_valid_arithmetic(const Instruction& step) {
  const bool is_constant = BPF_SRC(step.code) == BPF_K;
  switch (BPF_OP(step.code)) {
    case BPF_ADD:
    case BPF_SUB:
    case BPF_MUL:
    case BPF_AND:
    case BPF_OR:
    case BPF_XOR:
      return true;
    case BPF_NEG:
      return is_constant;
    case BPF_DIV:
      return !is_constant || step.operand != 0;
    case BPF_LSH:
    case BPF_RSH:
      return !is_constant || step.operand < kWordBits;
    default:
      return false;
  }
}

bool reads_scratch(const Instruction& step) {
  return step.code == (BPF_LD | BPF_MEM) || step.code == (BPF_LDX | BPF_MEM);
}

bool writes_scratch(const Instruction& step) {
  return step.code == BPF_ST || step.code == BPF_STX;
}

bool is_known(const Instruction& step) {
  if (step.code > UINT8_MAX) return false;
  if (reads_scratch(step) || writes_scratch(step)) return step.operand < BPF_MEMWORDS;
  if (BPF_CLASS(step.code) == BPF_ALU) return is_valid_arithmetic(step);
  if (BPF_CLASS(step.code) == BPF_JMP) {
    return BPF_OP(step.code) <= BPF_JSET && step.code != (BPF_JMP | BPF_JA | BPF_X);
  }
  switch (step.code) {
    case BPF_LD | BPF_ABS:
      return step.operand < sizeof(seccomp_data) && step.operand % sizeof(uint32_t) == 0;
    case BPF_LD | BPF_IMM:
    case BPF_LDX | BPF_IMM:
    case BPF_LD | BPF_LEN:
    case BPF_LDX | BPF_LEN:
    case BPF_MISC | BPF_TAX:
    case BPF_MISC | BPF_TXA:
    case BPF_RET | BPF_K:
    case BPF_RET | BPF_A:
      return true;
    default:
      return false;
  }
}

// How many instructions a jump passes over.
uint32_t distance(const Instruction& jump, bool condition_holds) {
  if (BPF_OP(jump.code) == BPF_JA) return jump.operand;
  return condition_holds ? jump.if_true : jump.if_false;
}

uint32_t calculate(int operation, uint32_t left, uint32_t right) {
  switch (operation) {
    case BPF_ADD:
      return left + right;
    case BPF_SUB:
      return left - right;
    case BPF_MUL:
      return left * right;
    case BPF_DIV:
      return left / right;
    case BPF_AND:
      return left & right;
    case BPF_OR:
      return left | right;
    case BPF_XOR:
      return left ^ right;
    case BPF_LSH:
      return left << right % kWordBits;
    case BPF_RSH:
      return left >> right % kWordBits;
    default:
      return -left;
  }
}

bool holds(int condition, uint32_t left, uint32_t right) {
  switch (condition) {
    case BPF_JEQ:
      return left == right;
    case BPF_JGT:
      return left > right;
    case BPF_JGE:
      return left >= right;
    default:
      return (left & right) != 0;
  }
}

uint32_t value_loaded(const Instruction& step, const Words& call,
                      const std::array<uint32_t, BPF_MEMWORDS>& scratch) {
  switch (BPF_MODE(step.code)) {
    case BPF_ABS:
      return call[step.operand / sizeof(uint32_t)];
    case BPF_MEM:
      return scratch[step.operand];
    case BPF_LEN:
      return sizeof(seccomp_data);
    default:
      return step.operand;
  }
}

// Lower is stricter.
int32_t rank_of(uint32_t answer) {
  return static_cast<int32_t>(answer & SECCOMP_RET_ACTION_FULL);
}

}  // namespace

// Jumps go only forwards, so one pass finds the words of scratch that every path has written.
bool CallFilter::is_valid(const Program& program) {
  if (program.empty() || BPF_CLASS(program.back().code) != BPF_RET) return false;
  std::vector<uint32_t> written_by_jumps(program.size(), UINT32_MAX);
  uint32_t written = 0;
  for (size_t at = 0; at < program.size(); ++at) {
    const Instruction& step = program[at];
    written &= written_by_jumps[at];
    if (!is_known(step) || (reads_scratch(step) && (written >> step.operand & 1) == 0))
      return false;
    if (writes_scratch(step)) written |= 1U << step.operand;
    if (BPF_CLASS(step.code) != BPF_JMP) continue;
    for (const bool condition_holds : {false, true}) {
      const size_t target = at + 1 + distance(step, condition_holds);
      if (target >= program.size()) return false;
      written_by_jumps[target] &= written;
    }
    written = UINT32_MAX;
  }
  return true;
}

uint32_t CallFilter::run(const seccomp_data& call) const {
  const auto words = std::bit_cast<Words>(call);
  std::array<uint32_t, BPF_MEMWORDS> scratch{};
  uint32_t a = 0;
  uint32_t x = 0;
  for (size_t at = 0;; ++at) {
    const Instruction& step = program_[at];
    const uint32_t source = BPF_SRC(step.code) == BPF_X ? x : step.operand;
    switch (BPF_CLASS(step.code)) {
      case BPF_LD:
        a = value_loaded(step, words, scratch);
        break;
      case BPF_LDX:
        x = value_loaded(step, words, scratch);
        break;
      case BPF_ST:
      case BPF_STX:
        scratch[step.operand] = step.code == BPF_ST ? a : x;
        break;
      case BPF_ALU:
        if (BPF_OP(step.code) == BPF_DIV && source == 0) return 0;
        a = calculate(BPF_OP(step.code), a, source);
        break;
      case BPF_JMP:
        at += distance(step, holds(BPF_OP(step.code), a, source));
        break;
      case BPF_MISC:
        BPF_MISCOP(step.code) == BPF_TAX ? x = a : a = x;
        break;
      default:
        return BPF_RVAL(step.code) == BPF_A ? a : step.operand;
    }
  }
}

uint32_t CallFilter::judge(const seccomp_data& call) const {
  uint32_t strictest = SECCOMP_RET_ALLOW;
  for (const CallFilter* filter = this; filter; filter = filter->previous()) {
    const uint32_t answer = filter->run(call);
    if (rank_of(answer) < rank_of(strictest)) strictest = answer;
  }
  return strictest;
}

size_t Confinement::count_filters() const {
  size_t count = 0;
  for (const CallFilter* each = filter.get(); each; each = each->previous()) ++count;
  return count;
}

}  // namespace understudy::runtime
