#include "runtime/carrier/page_faults.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include "runtime/carrier/host_memory.h"
#include "runtime/channel/userfault.h"

namespace understudy::runtime {
namespace {

// Each request must lie within one of the host's mappings, and a region may be several.
void in_halves(AddressRange range, const auto& request) {
  expect_of_host(errno == ENOENT && range.size() > kPageSize, "page");
  const Address middle = range.start + page_floor(range.size() / 2);
  request({range.start, middle});
  request({middle, range.end});
}

}  // namespace

PageFaults::PageFaults() : faults_(open_userfault()) {
  expect_of_host(static_cast<bool>(faults_), "page");
}

// With minor faults too, nothing is reached merely because the memfd has it. So only pages that
// were shown need protecting, where protecting a whole range would fill its page tables.
void PageFaults::catch_in(AddressRange range, bool stores_too) {
  uffdio_register request{.range = {range.start, range.size()},
                          .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR |
                                  (stores_too ? UFFDIO_REGISTER_MODE_WP : 0)};
  expect_of_host(ioctl(faults_.get(), UFFDIO_REGISTER, &request) == 0, "page");
}

void PageFaults::stop_catching_in(AddressRange range) {
  uffdio_range request{range.start, range.size()};
  expect_of_host(ioctl(faults_.get(), UFFDIO_UNREGISTER, &request) == 0, "page");
}

void PageFaults::show(AddressRange range) {
  while (range.size() != 0) {
    uffdio_continue request{.range = {range.start, range.size()},
                            .mode = UFFDIO_CONTINUE_MODE_DONTWAKE};
    if (ioctl(faults_.get(), UFFDIO_CONTINUE, &request) == 0) return;
    if (errno == EEXIST) {
      range.start += kPageSize;
    } else if (errno == EAGAIN) {
      range.start += std::max<int64_t>(request.mapped, 0);
    } else {
      return in_halves(range, [this](AddressRange half) { show(half); });
    }
  }
}

void PageFaults::set_protected(AddressRange range, bool is_protected) {
  uffdio_writeprotect request{
      .range = {range.start, range.size()},
      .mode = is_protected ? UFFDIO_WRITEPROTECT_MODE_WP : UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  // A process that was killed is the supervisor's to report.
  if (ioctl(faults_.get(), UFFDIO_WRITEPROTECT, &request) == 0 || errno == ESRCH) return;
  in_halves(range, [=, this](AddressRange half) { set_protected(half, is_protected); });
}

}  // namespace understudy::runtime
