#include "runtime/kernel/guest.h"

#include <numeric>

#include "runtime/kernel/address_space.h"
#include "runtime/kernel/paged_content.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime::guest {

ByteView readable(Address address, size_t size) {
  if (size != 0 && !current_space().allows(address, size, PROT_READ)) fail(EFAULT);
  return {pointer_to(address), size};
}

MutableBytes writable(Address address, size_t size) {
  if (size != 0 && !current_space().allows(address, size, PROT_WRITE)) fail(EFAULT);
  return {pointer_to(address), size};
}

MutableBytes reachable(Address address, size_t size, int protection) {
  constexpr Address kEndOfUserSpace = (Address{1} << 47) - kPageSize;
  AddressSpace& space = current_space();
  // The check itself brings so few pages in.
  if (size <= PagedContent::kChunkSize && space.pager().is_used() &&
      is_paged({pointer_to(address), size})) {
    checked(space.await_pages(*run_queue.running, {address, address + size}));
  }
  if (size == 0 || space.allows(address, size, protection)) return {pointer_to(address), size};
  if (address > kEndOfUserSpace || size > kEndOfUserSpace - address) fail(EFAULT);
  size_t good = 0;
  for (size_t bad = size; bad - good > 1;) {
    const size_t middle = std::midpoint(good, bad);
    (space.allows(address, middle, protection) ? good : bad) = middle;
  }
  return {pointer_to(address), good};
}

bool is_paged(ByteView view) {
  const auto start = reinterpret_cast<Address>(view.data());
  return start < kGuestEnd && !view.empty() && current_space().may_be_paged(start, view.size());
}

void await_pages(Thread& thread, const Buffers& buffers) {
  if (!current_space().pager().is_used()) return;
  Buffers(buffers).consume(4 * kMiB, [&](ByteView piece) {
    const auto start = reinterpret_cast<Address>(piece.data());
    if (is_paged(piece))
      checked(current_space().await_pages(thread, {start, start + piece.size()}));
  });
}

std::string_view read_string(Address address, size_t limit, int too_long) {
  for (size_t length = 0; length < limit;) {
    const Address at = address + length;
    const std::string_view piece =
        text_of(readable(at, std::min(limit - length, kPageSize - at % kPageSize)));
    const size_t end = piece.find('\0');
    if (end != std::string_view::npos) return text_of({pointer_to(address), length + end});
    length += piece.size();
  }
  fail(too_long);
}

}  // namespace understudy::runtime::guest
