#include "runtime/code/finder.h"

#include <emmintrin.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstring>
#include <set>

#include "runtime/code/decoder.h"
#include "runtime/code/unsteady.h"

namespace understudy::runtime::code {
namespace {

constexpr size_t kScanWindow = 128 * kKiB;
constexpr size_t kCodeWindow = 4 * kKiB;
// How far from its start code without unwind information is followed.
constexpr uint64_t kReach = 16 * kKiB;
// These bound the time and memory that a file can cost. Real ones use under a tenth of each.
constexpr size_t kMostSuspects = 100'000;
constexpr size_t kMostStarts = 1'000'000;
constexpr size_t kMostDecoded = 20'000'000;

constexpr uint8_t kSystemCall = 0x05;  // After the escape.

bool moves_constant_to_eax(ByteView instruction) {
  const std::string_view bytes = text_of(instruction);
  return bytes.starts_with('\xb8') || bytes.starts_with("\x48\xc7\xc0");
}

// Calls `visit(address, bytes)` wherever `matches`, given 16 bytes and the 16 from one further on,
// marks the byte. Past the end of a segment, the bytes are zeros.
void scan(CodeFile& file, auto matches, auto visit) {
  constexpr size_t kStep = sizeof(__m128i);
  const auto scan_step = [&](uint64_t address, const uint8_t* bytes) {
    const auto load = [](const uint8_t* at) {
      return _mm_loadu_si128(reinterpret_cast<const __m128i*>(at));
    };
    for (unsigned hits = _mm_movemask_epi8(matches(load(bytes), load(bytes + 1))); hits != 0;
         hits &= hits - 1) {
      visit(address + std::countr_zero(hits), bytes + std::countr_zero(hits));
    }
  };
  for (const Span text : file.text()) {
    for (uint64_t at = text.start; at < text.end;) {
      ByteView bytes = file.bytes_at(at, 2 * kStep, kScanWindow);
      if (bytes.empty()) break;
      std::array<uint8_t, 2 * kStep> last{};
      if (bytes.size() < last.size()) {
        std::ranges::copy(bytes, last.begin());
        bytes = last;
      }
      for (; bytes.size() >= 2 * kStep; at += kStep, bytes = bytes.subspan(kStep)) {
        scan_step(at, bytes.data());
      }
    }
  }
}

__m128i any_of(__m128i bytes, auto... values) {
  return (_mm_cmpeq_epi8(bytes, _mm_set1_epi8(static_cast<char>(values))) | ...);
}

class Finder {
 public:
  explicit Finder(CodeFile& file) : file_(file) {}

  Findings run() {
    collect_suspects();
    collect_moves();
    if (!suspects_.empty()) judge_by_unwind_information();
    if (!suspects_.empty()) judge_by_references();
    for (const uint64_t suspect : suspects_) {
      if (looks_like_cpuid(suspect)) found_.doubtful.push_back(file_.offset_of(suspect));
    }
    // Their bytes are far more common, so they come last, and only a function's tables can tell.
    collect_suspects_without_escape();
    if (!suspects_.empty()) judge_by_unwind_information();
    std::ranges::sort(found_.certain);
    std::ranges::sort(found_.doubtful);
    std::ranges::sort(found_.calls_after_moves);
    return std::move(found_);
  }

 private:
  // What a stretch of code holds, if all of it turns out to be code.
  struct Walk {
    std::vector<std::pair<uint64_t, bool>> verdicts;  // Each suspect, and whether it is real.
    bool jumps_indirectly = false;
    bool refers_to_itself = false;
  };

  struct Approaches {
    bool arrive = false;  // At the opcode of an instruction.
    bool pass = false;
  };

  // Where a function may start, and the call or jump that says so. Zero if the file itself does.
  using Starts = std::set<std::pair<uint64_t, uint64_t>, std::greater<>>;

  void collect_suspects() {
    scan(
        file_,
        [](__m128i first, __m128i second) {
          return (any_of(first, kEscape) &
                  any_of(second, 0xa2, 0x01, 0xc7, 0x03, 0xae, kSystemCall)) |
                 (any_of(first, kPause[0]) & any_of(second, kPause[1]));
        },
        [&](uint64_t address, const uint8_t* bytes) {
          if (bytes[1] == kSystemCall) {
            if (before_calls_.size() < kMostSuspects) before_calls_.insert(address - 1);
          } else if ((bytes[0] != kEscape || is_unsteady_opcode(bytes[1], bytes[2])) &&
                     suspects_.size() < kMostSuspects && file_.in_text(address)) {
            suspects_.insert(address);
          }
        });
  }

  // The suspect is the constant's last byte. That is zero, and so no suspect of another kind.
  // Nothing leads to the return from a signal, and looking for a way would take long.
  void collect_moves() {
    constexpr size_t kLooked = 1 + sizeof(int32_t);
    std::erase_if(before_calls_, [&](uint64_t last) {
      const ByteView bytes = file_.bytes_at(last + 1 - kLooked, kLooked, kCodeWindow);
      return !file_.in_text(last + 1) || bytes.size() < kLooked ||
             (bytes[0] != 0xb8 && bytes[0] != 0xc0) || bytes[3] != 0 || bytes[4] != 0 ||
             (bytes[1] == SYS_rt_sigreturn && bytes[2] == 0);
    });
    suspects_.insert(before_calls_.begin(), before_calls_.end());
  }

  void collect_suspects_without_escape() {
    suspects_.clear();
    scan(
        file_,
        [](__m128i first, __m128i second) {
          return (any_of(first, kStoreEnvironment, kStoreState) &
                  any_of(second & _mm_set1_epi8(-8), 0x30, 0x70, 0xb0)) |
                 (any_of(first, kBeginTransaction[0]) & any_of(second, kBeginTransaction[1]));
        },
        [&](uint64_t address, const uint8_t*) {
          if (suspects_.size() < kMostSuspects && file_.in_text(address)) suspects_.insert(address);
        });
  }

  bool has_suspect(Span span) const {
    const auto next = suspects_.lower_bound(span.start);
    return next != suspects_.end() && *next < span.end;
  }

  std::optional<Instruction> decode_at(uint64_t address) {
    if (++decoded_ > kMostDecoded || !file_.in_text(address)) return {};
    return decode_instruction(file_.bytes_at(address, kLongestInstruction, kCodeWindow));
  }

  void add(Walk& walk, uint64_t address, const Instruction& instruction, Span bounds) {
    const uint64_t end = address + instruction.size;
    for (auto at = suspects_.lower_bound(address); at != suspects_.end() && *at < end; ++at) {
      const ByteView bytes = file_.bytes_at(address, kLongestInstruction, kCodeWindow);
      if (before_calls_.contains(*at)) {
        walk.verdicts.emplace_back(*at, *at + 1 == end && moves_constant_to_eax(bytes));
        continue;
      }
      const bool is_plain =
          text_of(bytes).starts_with(kPause) || text_of(bytes).starts_with(kBeginTransaction);
      walk.verdicts.emplace_back(*at, (*at == address && is_plain) ||
                                          (*at == address + instruction.prefixes &&
                                           (decode_unsteady(bytes) || decode_x87_store(bytes))));
    }
    walk.jumps_indirectly |= instruction.flow == Instruction::kIndirectJump;
    walk.refers_to_itself |= instruction.operand && end + *instruction.operand != bounds.start &&
                             bounds.contains(end + *instruction.operand);
  }

  // Along every path, but not into calls or out of the bounds.
  std::optional<Walk> follow(uint64_t start, Span bounds) {
    Walk walk;
    boost::unordered_flat_set<uint64_t> seen;
    for (std::vector<uint64_t> open{start}; !open.empty();) {
      uint64_t at = open.back();
      open.pop_back();
      for (bool after_call = false; bounds.contains(at) && seen.insert(at).second;) {
        const std::optional<Instruction> instruction = decode_at(at);
        if (!instruction && after_call) break;  // It does not return.
        if (!instruction) return {};
        add(walk, at, *instruction, bounds);
        at += instruction->size;
        after_call = instruction->flow == Instruction::kCall;
        if (instruction->target && !after_call) {
          if (!file_.in_text(at + *instruction->target)) return {};
          open.push_back(at + *instruction->target);
        }
        if (instruction->flow > Instruction::kBranch) break;
      }
    }
    return walk;
  }

  // One instruction after another, if they fill the span exactly.
  std::optional<Walk> sweep(Span function) {
    Walk walk;
    uint64_t at = function.start;
    while (at < function.end) {
      const std::optional<Instruction> instruction = decode_at(at);
      if (!instruction) return {};
      add(walk, at, *instruction, function);
      at += instruction->size;
    }
    return at == function.end ? std::optional(walk) : std::nullopt;
  }

  // A place that one path runs and another reads as an operand is left alone.
  void accept(Walk walk) {
    std::ranges::sort(walk.verdicts);
    for (const auto& [address, real] : walk.verdicts) {
      if (!suspects_.erase(address) || !real) continue;
      if (before_calls_.contains(address)) {
        found_.calls_after_moves.push_back(file_.offset_of(address) + 1);
      } else {
        found_.certain.push_back(file_.offset_of(address));
      }
    }
  }

  void judge_function(Span function) {
    std::optional<Walk> swept = sweep(function);
    if (swept && std::ranges::none_of(swept->verdicts, &std::pair<uint64_t, bool>::second)) {
      return accept(*swept);
    }
    const std::optional<Walk> followed = follow(function.start, function);
    if (!followed) return;
    accept(*followed);
    // The cases of a switch cannot be followed. But compilers keep their tables elsewhere.
    if (swept && followed->jumps_indirectly && !swept->refers_to_itself) accept(*swept);
  }

  void judge_by_unwind_information() {
    std::vector<Span> functions;
    file_.for_each_function([&](Span function) {
      if (has_suspect(function) && functions.size() < kMostSuspects) functions.push_back(function);
    });
    for (const Span function : functions) judge_function(function);
  }

  Starts starts_near_suspects() {
    // Most targets are far from any suspect, and a table tells so sooner than the set.
    const uint64_t base = file_.text().front().start;
    std::vector<bool> near(CodeFile::kLargestText / kReach);
    const auto slot = [&](uint64_t address) { return (address - base) / kReach % near.size(); };
    for (const uint64_t suspect : suspects_)
      near[slot(suspect)] = near[slot(suspect - kReach)] = true;

    Starts starts;
    const auto note = [&](uint64_t start, uint64_t source) {
      if (near[slot(start)] && has_suspect({start, start + kReach}) &&
          starts.size() < kMostStarts) {
        starts.emplace(start, source);
      }
    };
    file_.for_each_entry_point([&](uint64_t start) { note(start, 0); });
    scan(
        file_,
        [](__m128i first, __m128i second) {
          return any_of(first, 0xe8, 0xe9) |
                 (any_of(first, kEscape) & any_of(second & _mm_set1_epi8(-16), 0x80));
        },
        [&](uint64_t address, const uint8_t* bytes) {
          const size_t opcode_size = bytes[0] == kEscape ? 2 : 1;
          int32_t distance = 0;
          std::memcpy(&distance, bytes + opcode_size, sizeof distance);
          note(address + opcode_size + sizeof distance + distance, address);
        });
    return starts;
  }

  // Decodes up to the address from each of 15 bytes further back. If those are code, then an
  // instruction starts among them, so one of these runs is the processor's own.
  Approaches approach(uint64_t address) {
    constexpr uint64_t kRunUp = 64;
    const uint64_t first = file_.in_text(address - kRunUp) ? address - kRunUp : address;
    file_.bytes_at(first, 2 * kRunUp, kCodeWindow);
    Approaches runs;
    for (uint64_t start = first; start < first + kLongestInstruction && start <= address; ++start) {
      uint64_t at = start;
      std::optional<Instruction> instruction;
      while ((instruction = decode_at(at)) && at + instruction->size <= address) {
        at += instruction->size;
      }
      if (instruction) (at + instruction->prefixes == address ? runs.arrive : runs.pass) = true;
    }
    return runs;
  }

  bool is_opcode(uint64_t address) {
    const Approaches runs = approach(address);
    return runs.arrive && !runs.pass;
  }

  bool looks_like_cpuid(uint64_t address) {
    const auto found = decode_unsteady(file_.bytes_at(address, kLongestInstruction, kCodeWindow));
    if (!found || found->kind != Unsteady::kCpuid) return false;
    const Approaches runs = approach(address);
    return (runs.arrive || !runs.pass) && follow_nearby(address);
  }

  std::optional<Walk> follow_nearby(uint64_t start) {
    return follow(start, {start - std::min(start, kReach), start + kReach});
  }

  // For Go, and for assembly language without unwind information. The nearest start comes first.
  void judge_by_references() {
    uint64_t settled = 0;
    for (const auto& [start, source] : starts_near_suspects()) {
      if (start == settled || !has_suspect({start, start + kReach})) continue;
      if (source != 0 && !is_opcode(source)) continue;
      const std::optional<Walk> walk = follow_nearby(start);
      const bool matters = walk && !walk->verdicts.empty();
      if (matters && source != 0 && !follow_nearby(source)) continue;
      if (matters) accept(*walk);
      settled = start;
    }
  }

  CodeFile& file_;
  std::set<uint64_t> suspects_;  // Addresses of bytes to mark, which have yet to be judged.
  std::set<uint64_t> before_calls_;
  Findings found_;
  size_t decoded_ = 0;
};

}  // namespace

Findings find_unsteady(CodeFile& file) {
  return Finder(file).run();
}

}  // namespace understudy::runtime::code
