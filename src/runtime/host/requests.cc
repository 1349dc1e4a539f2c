#include "runtime/host/requests.h"

#include "base/codec.h"
#include "runtime/host/aside.h"

namespace understudy::runtime {

uint64_t HostRequests::ask(const HostQuestion& question) {
  expect_replicated();
  open_[next_id_] = encode(question);
  return next_id_++;
}

std::optional<Bytes> HostRequests::close(uint64_t id) {
  auto node = open_.extract(id);
  if (node.empty()) return std::nullopt;
  return std::move(node.mapped());
}

std::vector<HostRequest> HostRequests::take_new() {
  return open_from(std::exchange(first_new_, next_id_));
}

std::vector<HostRequest> HostRequests::all_open() const {
  return open_from(0);
}

std::vector<HostRequest> HostRequests::open_from(uint64_t id) const {
  std::vector<HostRequest> requests;
  for (auto open = open_.lower_bound(id); open != open_.end(); ++open) {
    requests.push_back({open->first, open->second});
  }
  return requests;
}

}  // namespace understudy::runtime
