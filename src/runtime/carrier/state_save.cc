#include "runtime/carrier/state_save.h"

#include <algorithm>

#include "runtime/carrier/wide_registers.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kX87Part = 0b001;
constexpr uint64_t kSsePart = 0b010;
constexpr uint64_t kIsCompact = uint64_t{1} << 63;
constexpr uint64_t kBitsOfMxcsr = 0xffff;
constexpr size_t kMxcsrAt = SavedState::kMxcsrWord * sizeof(uint64_t);
constexpr size_t kPartsAt = offsetof(SavedState, parts);
constexpr size_t kUpperAt = offsetof(SavedState, upper);

}  // namespace

StateSave::StateSave(const Registers& registers, SaveForm form, uint64_t mask)
    : state_(SavedState::from(registers)) {
  if (form == SaveForm::kLegacy) mask = SavedState::kLegacyParts;
  const bool compacts = form == SaveForm::kCompact;
  const uint64_t parts = mask & (state_.parts | (registers.wide.empty() ? 0 : kWideParts));
  // Loading upper halves that are all zero would slow the server's SSE code down on Intel.
  state_.parts = parts & ~(registers.upper_in_use ? 0 : SavedState::kUpperPart);
  state_.header[0] = parts | kIsCompact;
  state_.x87[SavedState::kMxcsrWord] |= kBitsOfMxcsr << 32;

  if (parts & kX87Part) {
    add_own(0, kMxcsrAt);
    add_own(kMxcsrAt + sizeof(uint64_t), offsetof(SavedState, xmm));
  }
  if (parts & (kSsePart | (compacts ? 0 : SavedState::kUpperPart))) {
    add_own(kMxcsrAt, kMxcsrAt + sizeof(uint64_t));
  }
  if (parts & kSsePart) add_own(offsetof(SavedState, xmm), offsetof(SavedState, reserved));
  if (form == SaveForm::kLegacy) return;

  add_own(kPartsAt, kPartsAt + (compacts ? 2 : 1) * sizeof(uint64_t));
  if (!compacts) parts_left_alone_ = ~mask;
  size_ = kUpperAt;
  if (parts & SavedState::kUpperPart) add_own(kUpperAt, sizeof(SavedState));
  for (size_t part = 0, from = 0; part < kWidePartSizes.size(); from += kWidePartSizes[part++]) {
    if (!(parts >> (kFirstWidePart + part) & 1)) continue;
    add(compacts ? size_ : kHostWideLayout[part],
        ByteView(registers.wide).subspan(from, kWidePartSizes[part]));
  }
}

void StateSave::add(size_t offset, ByteView bytes) {
  pieces_.push_back({offset, bytes});
  size_ = std::max(size_, offset + bytes.size());
}

void StateSave::add_own(size_t start, size_t end) {
  add(start, {reinterpret_cast<const uint8_t*>(&state_) + start, end - start});
}

void StateSave::store(uint8_t* area) const {
  auto* const parts = reinterpret_cast<uint64_t*>(area + kPartsAt);
  const uint64_t kept = parts_left_alone_ ? *parts & parts_left_alone_ : 0;
  for (const Piece& piece : pieces_) std::ranges::copy(piece.bytes, area + piece.offset);
  if (kept) *parts |= kept;
}

}  // namespace understudy::runtime
