// The part of AddressSpace that keeps its patches.
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"

namespace understudy::runtime {
namespace {

bool overlap(AddressRange one, AddressRange other) {
  return one.start < other.end && other.start < one.end;
}

void leave_trampolines(const AddressSpace& space, std::span<const Patch> patches) {
  for (const auto& [pid, process] : kernel.processes) {
    if (process->memory.get() != &space) continue;
    for (const auto& [tid, thread] : process->threads) {
      Address& next = thread->registers.general.rip;
      for (const Patch& patch : patches) next = patch.where_it_stood(next).value_or(next);
    }
  }
}

}  // namespace

bool AddressSpace::is_vacant(AddressRange range) const {
  for (auto at = regions_.first_ending_after(range.start);
       at != regions_.all().end() && at->first < range.end; ++at) {
    if (at->second.kind != Region::kTrampolines) return false;
  }
  return true;
}

// A file that is cut short takes the private copies of its pages with it.
bool AddressSpace::is_in_place(const Patch& patch) {
  return allows(patch.site, patch.written.size(), PROT_EXEC) &&
         std::equal(patch.written.begin(), patch.written.end(), pointer_to(patch.site));
}

bool AddressSpace::is_patched(AddressRange range) {
  return std::ranges::any_of(patches(), [&](const Patch& patch) {
    return overlap(patch.changed(), range) && is_in_place(patch);
  });
}

std::vector<Patch>& AddressSpace::own_patches() {
  if (!patches_ || patches_->references() > 1)
    patches_ = make<Patches>(std::vector(patches().begin(), patches().end()));
  return patches_->all;
}

void AddressSpace::add_patch(Patch patch) {
  INVARIANT(!is_patched(patch.changed()) && regions_.covers(patch.home) && is_vacant(patch.home));
  patch.original.assign(pointer_to(patch.site), pointer_to(patch.changed().end));
  own_patches().push_back(patch);
  // One that was lost from the same site must not pass for this one.
  undo_patches([&](const Patch& other) {
    return other.trampoline != patch.trampoline && overlap(other.changed(), patch.changed());
  });
  rewrite(patch.site, {patch.written.data(), patch.written.size()});
}

void AddressSpace::undo_patches(const std::function<bool(const Patch&)>& is_meant) {
  std::vector<Patch> undone;
  std::ranges::copy_if(patches(), std::back_inserter(undone), is_meant);
  if (undone.empty()) return;
  std::erase_if(own_patches(), is_meant);
  leave_trampolines(*this, undone);
  for (const Patch& patch : undone) {
    if (is_in_place(patch)) rewrite(patch.site, {patch.original.data(), patch.original.size()});
    const auto shares_home = [&](const Patch& other) { return overlap(other.home, patch.home); };
    if (std::ranges::none_of(patches(), shares_home) && !regions_.is_free(patch.home))
      unmap(patch.home);
    if (patch.counts()) points.seen = 0;
  }
}

void AddressSpace::undo_patches_in(AddressRange range) {
  for (auto at = regions_.first_ending_after(range.start);
       at != regions_.all().end() && at->first < range.end; ++at) {
    if (!(at->second.protection & PROT_EXEC)) continue;
    return undo_patches([&](const Patch& patch) {
      return overlap(patch.changed(), range) || overlap(patch.home, range);
    });
  }
}

void AddressSpace::rewrite(Address address, ByteView code) {
  overwrite_code(address, code);
  note_rewritten_page(page_floor(address));
  note_rewritten_page(page_floor(address + code.size() - 1));
}

}  // namespace understudy::runtime
