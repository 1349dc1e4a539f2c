#include "runtime/memory/draws.h"

#include <algorithm>
#include <array>

#include "runtime/code/decoder.h"
#include "runtime/code/generated.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {
namespace {

// An instruction that has run, and in whose operand a draw's bytes begin.
struct Sample {
  bool covers(Address place) const {
    return place - address < size && current_space().allows(address, size, PROT_EXEC) &&
           std::equal(bytes.begin(), bytes.begin() + size, pointer_to(address));
  }

  Address address = 0;
  uint8_t size = 0;
  std::array<uint8_t, code::kLongestInstruction> bytes{};
};

// Each carrier has its own. One that is forgotten is found again when it next runs.
constinit thread_local std::array<Sample, 256> samples;
constinit thread_local size_t samples_found = 0;

bool has_run_as_operand(Address place) {
  return std::ranges::any_of(samples, [&](const Sample& each) { return each.covers(place); });
}

bool is_code(Address address) {
  return current_space().allows(address, 1, PROT_EXEC);
}

// With as many bytes of each neighbour, if that is code.
AddressRange with_margins(Address page, size_t margin) {
  return {page - (is_code(page - 1) ? margin : 0),
          page + kPageSize + (is_code(page + kPageSize) ? margin : 0)};
}

ByteView bytes_in(AddressRange range) {
  return {pointer_to(range.start), range.size()};
}

bool is_distance_to_code(Address page, Address place) {
  const CodeAround around = code_around(page);
  const auto target = code::target_of_branch_around(around.bytes, place - around.start);
  return target && is_code(around.start + *target);
}

}  // namespace

CodeAround code_around(Address page) {
  constexpr size_t kContext = 128;
  const AddressRange range = with_margins(page, kContext);
  return {range.start, bytes_in(range)};
}

bool may_hold_draw(Address page) {
  const AddressRange range = with_margins(page, code::kDrawSize - 1);
  return std::ranges::any_of(code::find_draws(bytes_in(range)), [&](size_t offset) {
    const Address place = range.start + offset;
    return !has_run_as_operand(place) && !is_distance_to_code(page, place);
  });
}

bool note_operands(Address address, ByteView code) {
  const std::vector<size_t> places = code::find_draws(code);
  if (places.empty()) return false;
  const std::optional<code::Instruction> instruction = code::decode_instruction(code);
  if (!instruction || places.front() >= instruction->size ||
      has_run_as_operand(address + places.front())) {
    return false;
  }
  Sample& sample = samples[samples_found++ % samples.size()];
  sample = {address, instruction->size};
  std::copy_n(code.begin(), instruction->size, sample.bytes.begin());
  return true;
}

}  // namespace understudy::runtime
