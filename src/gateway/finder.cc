#include "gateway/finder.h"

#include "base/report.h"

namespace understudy::gateway {
namespace {

// A search calls every machine, and each gateway makes its own.
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 16s;
constexpr Duration kPollInterval = 20ms;

}  // namespace

Finder::Finder(const Path& own_file, const std::string& gateway) : directory_(own_file) {
  const config::Config own = directory_.config();
  if (own.machines.empty()) return;
  const auto listed = std::ranges::find(own.gateways, gateway, &config::Node::name);
  directory_.consult(link::load_keys(own.key_file), [&](const config::Group& group) {
    return listed == own.gateways.end() || group.uses(*listed);
  });
}

fleet::Directory Finder::reread() const {
  fleet::Directory next(directory_.config().file);
  next.learn(directory_);
  return next;
}

bool Finder::turn(const std::set<std::string>& lost, const link::Keys& keys, Instant now) {
  if (search_.valid()) {
    if (search_.wait_for(0s) != std::future_status::ready) return false;
    const fleet::Directory before = directory_;
    try {
      directory_.learn(search_.get());
    } catch (const std::exception& error) {
      report_error("cannot ask the machines: {}", error.what());
    }
    return !before.has_the_news_of(directory_);
  }
  const bool are_all_known = std::ranges::includes(std::exchange(sought_, lost), lost);
  if (lost.empty() || (are_all_known && now < next_search_)) return false;
  pause_ = are_all_known ? std::min(2 * pause_, kLongestPause) : kFirstPause;
  next_search_ = now + pause_;
  search_ = std::async(std::launch::async, [directory = directory_, keys, lost]() mutable {
    directory.consult(keys, [&](const config::Group& group) { return lost.contains(group.name); });
    return directory;
  });
  return false;
}

Instant Finder::deadline(Instant now) const {
  return search_.valid() ? now + kPollInterval : kNever;
}

}  // namespace understudy::gateway
