#include "view/pins.h"

#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/error.h"

namespace understudy::view {
namespace {

constexpr uint32_t kPins = FS_IMMUTABLE_FL | FS_APPEND_FL;

uint32_t flags_of(const Fd& file) {
  uint32_t flags = 0;
  return ioctl(file.get(), FS_IOC_GETFLAGS, &flags) == 0 ? flags : 0;
}

}  // namespace

uint32_t pins_of(const Fd& file) {
  return flags_of(file) & kPins;
}

void set_pins(const Fd& file, uint32_t pins, const Path& name) {
  if (pins_of(file) == pins) return;
  const uint32_t flags = (flags_of(file) & ~kPins) | pins;
  must(ioctl(file.get(), FS_IOC_SETFLAGS, &flags), "cannot change the flags of {}", name.string());
  must(fsync(file.get()), "cannot write to the disk");
}

}  // namespace understudy::view
