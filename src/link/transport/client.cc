#include "link/transport/client.h"

namespace understudy::link {

Client::Client(Keys keys, Endpoint address, Hello hello, Duration timeout, std::stop_token stop)
    : hub_(loop_, std::move(keys)),
      stop_(std::move(stop)),
      name_(fmt::format("\"{}\" at {}", hello.receiver, format_endpoint(address))),
      dialer_(hub_, address, std::move(hello),
              {.message = [this](ByteView message) { received_.push_back(copy_of(message)); }}) {
  run_until([this] { return dialer_.up(); }, timeout);
}

void Client::send(ByteView message) {
  dialer_.send_bytes(message);
}

void Client::flush() {
  run_until([] { return true; }, 0s);
}

Bytes Client::receive(Duration timeout) {
  run_until([this] { return !received_.empty(); }, timeout);
  Bytes message = std::move(received_.front());
  received_.pop_front();
  return message;
}

void Client::run_until(const std::function<bool()>& done, Duration timeout) {
  const Instant deadline = Clock::now() + timeout;
  const std::stop_callback wake(stop_, [this] { loop_.post([] {}); });
  while (true) {
    if (dialer_.failure().empty()) hub_.flush(Clock::now());
    if (done()) return;
    if (!dialer_.failure().empty()) throw Error("{}: {}", name_, dialer_.failure());
    if (stop_.stop_requested()) throw Error("{}: the call was cancelled", name_);
    if (Clock::now() >= deadline) throw Error("{}: it does not answer", name_);
    loop_.wait(std::min(deadline, hub_.deadline()));
  }
}

}  // namespace understudy::link
