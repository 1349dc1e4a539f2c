#include "link/transport/socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <string_view>

namespace understudy::link {
namespace {

constexpr int kUnsentInKernel = 128 * 1024;
// TCP_RTO_MIN_US, from Linux 6.15. The usual 200 ms would stall every client for one lost packet.
constexpr int kLeastTimeoutOption = 45;
constexpr int kLeastTimeoutMicroseconds = 20'000;
constexpr uint32_t kInitialSegments = 10;

tcp_info state_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// The kernel halves the window for each timeout's worth of idling, but only as it next sends.
uint32_t window_after_idling(const tcp_info& info) {
  if (info.tcpi_unacked != 0) return info.tcpi_snd_cwnd;
  const uint32_t halvings = info.tcpi_last_data_sent / std::max(info.tcpi_rto / 1000, 1U);
  const uint32_t least = std::min(info.tcpi_snd_cwnd, kInitialSegments);
  return std::max(info.tcpi_snd_cwnd >> std::min(halvings, 31U), least);
}

// The kernel keeps back up to a third of the window, to send it in one piece.
bool waits_for_card(const tcp_info& info) {
  const uint64_t window =
      std::min(info.tcpi_snd_cwnd, info.tcpi_snd_wnd / std::max(info.tcpi_snd_mss, 1U));
  return info.tcpi_ca_state < TCP_CA_Recovery && 3 * uint64_t{info.tcpi_unacked} < 2 * window;
}

}  // namespace

Fd make_socket() {
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  const auto set = [&](int option, int value) {
    setsockopt(socket.get(), IPPROTO_TCP, option, &value, sizeof value);
  };
  set(TCP_NODELAY, 1);
  set(TCP_NOTSENT_LOWAT, kUnsentInKernel);
  set(kLeastTimeoutOption, kLeastTimeoutMicroseconds);
  // A link must follow a path that becomes slower, and a backup's idle link must fill at once at a
  // takeover. BBR keeps its old round trip for ten seconds. CUBIC leaves slow start at the first
  // rise in delay, and then grows slowly. Reno doubles until it loses, and is always allowed.
  constexpr std::string_view kReno = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
  return socket;
}

Fd start_connecting(Endpoint address) {
  Fd socket = make_socket();
  const sockaddr_in target = to_sockaddr(address);
  if (socket &&
      connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target) != 0 &&
      errno != EINPROGRESS) {
    return {};
  }
  return socket;
}

void abort_on_close(int socket) {
  const linger none{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &none, sizeof none);
}

bool is_connecting(int socket) {
  pollfd request{socket, POLLOUT, 0};
  return poll(&request, 1, 0) == 0;
}

int error_of(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

std::string why_reading_failed(ssize_t count) {
  return count == 0 ? "it hung up" : std::strerror(errno);
}

Duration round_trip_of(int socket) {
  return std::chrono::microseconds(state_of(socket).tcpi_rtt);
}

bool has_left_slow_start(int socket) {
  constexpr uint32_t kNoThreshold = 0x7fffffff;
  return state_of(socket).tcpi_snd_ssthresh < kNoThreshold;
}

Flight flight_of(int socket, Duration poll) {
  const tcp_info info = state_of(socket);
  int unacknowledged = 0;
  if (info.tcpi_unacked + info.tcpi_notsent_bytes > 0) ioctl(socket, SIOCOUTQ, &unacknowledged);
  const int64_t segments = window_after_idling(info);
  const int64_t segment = info.tcpi_snd_mss;
  // Before Linux 5.4 the receiver's window is not reported.
  const int64_t offered = info.tcpi_snd_wnd != 0 ? info.tcpi_snd_wnd : INT32_MAX;
  const Duration round_trip = std::chrono::microseconds(std::max(info.tcpi_rtt, 1U));
  const int64_t window = std::min(segments * segment, offered);
  const int64_t next_windows = std::min<int64_t>(window * (poll / round_trip), kUnsentInKernel);
  const int64_t taken = info.tcpi_unacked * segment + info.tcpi_notsent_bytes;
  return {.room = static_cast<size_t>(std::max<int64_t>(0, window + next_windows - taken)),
          .outstanding = static_cast<size_t>(unacknowledged),
          .acknowledged = info.tcpi_bytes_acked,
          .round_trip = round_trip,
          .waits_for_card = waits_for_card(info) ? info.tcpi_notsent_bytes : 0};
}

Delivery delivery_of(int socket, bool has_more) {
  constexpr uint32_t kLongQueueMicroseconds = 300'000;
  const tcp_info info = state_of(socket);
  const auto in_flight =
      static_cast<int64_t>(info.tcpi_bytes_sent - info.tcpi_bytes_retrans - info.tcpi_bytes_acked);
  const bool reader_has_room = in_flight + 2 * int64_t{info.tcpi_snd_mss} < info.tcpi_snd_wnd;
  const bool is_held =
      info.tcpi_notsent_bytes > 0 || (has_more && info.tcpi_unacked + 1 >= info.tcpi_snd_cwnd);
  const bool is_late = info.tcpi_ca_state >= TCP_CA_Recovery ||
                       info.tcpi_rtt > uint64_t{info.tcpi_min_rtt} + kLongQueueMicroseconds;
  return {
      info.tcpi_bytes_acked,
      (is_held && reader_has_room) || (is_late && info.tcpi_unacked > 0 && info.tcpi_snd_wnd > 0),
      info.tcpi_snd_mss};
}

}  // namespace understudy::link
