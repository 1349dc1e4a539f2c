#include "lab/delay_line.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include "base/error.h"
#include "base/files.h"

namespace understudy::lab {
namespace {

constexpr size_t kLargestPacket = 68 * kKiB;
constexpr size_t kMaxHeldBytes = 512 * kMiB;
constexpr int kPacketsPerTurn = 64;

}  // namespace

DelayLine::DelayLine(const std::string& device, Duration delay)
    : device_(open_file("/dev/net/tun", O_RDWR | O_NONBLOCK)),
      delay_(delay),
      buffer_(kLargestPacket) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  must(ioctl(device_.get(), TUNSETIFF, &request), "cannot create a TUN device");
  must(ioctl(device_.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6),
       "cannot enable offloads");
  loop_.watch(device_.get(), EPOLLIN, [this](uint32_t) { take_packets(); });
  thread_ = std::thread([this] {
    while (!stopping_) {
      loop_.wait(held_.empty() ? kNever : held_.front().due);
      release_packets();
    }
  });
}

DelayLine::~DelayLine() {
  loop_.post([this] { stopping_ = true; });
  thread_.join();
}

void DelayLine::take_packets() {
  for (int i = 0; i < kPacketsPerTurn; ++i) {
    const ssize_t size = read(device_.get(), buffer_.data(), buffer_.size());
    if (size <= 0) return;
    if (held_bytes_ + size > kMaxHeldBytes) continue;
    held_bytes_ += size;
    held_.push_back({Clock::now() + delay_, Bytes(buffer_.begin(), buffer_.begin() + size)});
  }
}

void DelayLine::release_packets() {
  const Instant now = Clock::now();
  for (; !held_.empty() && held_.front().due <= now; held_.pop_front()) {
    const Bytes& packet = held_.front().bytes;
    std::ignore = write(device_.get(), packet.data(), packet.size());
    held_bytes_ -= packet.size();
  }
}

}  // namespace understudy::lab
