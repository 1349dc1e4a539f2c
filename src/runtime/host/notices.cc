#include "runtime/host/notices.h"

#include "runtime/host/aside.h"

namespace understudy::runtime {

void Notices::add(std::string text) {
  constexpr size_t kMostNotices = 200;
  constexpr size_t kLongestNotice = 4096;

  expect_replicated();
  if (seen_.size() > kMostNotices) return;
  if (text.size() > kLongestNotice) text.resize(kLongestNotice);
  if (seen_.contains(text)) return;
  if (seen_.size() == kMostNotices) text = "further notices are left out until the server restarts";
  seen_.insert(text);
  new_.push_back(std::move(text));
}

}  // namespace understudy::runtime
