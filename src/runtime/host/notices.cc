#include "runtime/host/notices.h"

#include "runtime/host/aside.h"

namespace understudy::runtime {

void Notices::add(std::string_view kind, std::string text) {
  constexpr size_t kMostOfAKind = 200;
  constexpr size_t kLongestNotice = 4096;

  expect_replicated();
  std::set<std::string>& seen = seen_[std::string(kind)];
  if (text.size() > kLongestNotice) text.resize(kLongestNotice);
  if (seen.size() == kMostOfAKind || !seen.insert(text).second) return;
  if (seen.size() == kMostOfAKind) text += ". More like it are left out until the server restarts";
  new_.push_back(std::move(text));
}

}  // namespace understudy::runtime
