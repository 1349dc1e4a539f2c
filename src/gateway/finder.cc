#include "gateway/finder.h"

#include "base/report.h"
#include "fleet/machine_folder.h"

namespace understudy::gateway {
namespace {

// A search calls every machine, and each gateway makes its own.
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 16s;
constexpr Duration kPollInterval = 20ms;

std::vector<std::string> pool_of(const config::Config& config, const std::string& gateway) {
  const auto listed = std::ranges::find(config.gateways, gateway, &config::Node::name);
  return listed == config.gateways.end() ? std::vector<std::string>() : std::vector{listed->pool};
}

}  // namespace

// The own file says to which fleet the gateway belongs. It overrules a stored file of another.
Finder::Finder(const Path& own_file, const std::string& gateway, const Path& state)
    : gateway_(gateway),
      stored_file_(state.empty() ? Path() : state / "applied"),
      directory_(own_file) {
  const config::Config own = directory_.config();
  if (own.machines.empty()) return;
  if (!state.empty()) create_durable_folder(state);
  const link::Keys keys = link::load_keys(own.key_file);
  const auto listed = std::ranges::find(own.gateways, gateway, &config::Node::name);
  const auto consulted = [&](fleet::Directory directory) {
    directory.consult(keys, [&](const config::Group& group) {
      return listed == own.gateways.end() || group.uses(*listed);
    });
    return directory;
  };
  const std::optional<fleet::Directory> recalled = recall();
  if (!recalled) {
    take_in(consulted(directory_));
    return;
  }
  auto search = std::async(std::launch::async, consulted, *recalled);
  const fleet::Directory by_own_file = consulted(directory_);
  const fleet::Directory by_stored_file = search.get();
  const fleet::Edition found = by_own_file.applied().edition();
  bool prefers_own = found.supersedes(by_stored_file.applied().edition());
  if (found.is_foreign_to(by_stored_file.applied().edition()) && by_own_file.is_current_for({})) {
    report_warning("the machines of {} are of another fleet than {}, which it now leaves",
                   own.file.string(), stored_file_.string());
    prefers_own = true;
  }
  directory_ = prefers_own ? by_own_file : by_stored_file;
  stored_ = recalled->applied().edition();
  take_in(prefers_own ? by_own_file : by_stored_file);
}

std::optional<fleet::Directory> Finder::recall() const try {
  if (stored_file_.empty()) return std::nullopt;
  const std::optional<fleet::Applied> stored = fleet::read_applied(stored_file_);
  fleet::Directory directory = directory_;
  return stored && directory.adopt(*stored) ? std::optional(directory) : std::nullopt;
} catch (const std::exception& error) {
  report_error("{}. This gateway begins from its own file", error.what());
  return std::nullopt;
}

void Finder::take_in(const fleet::Directory& consulted) {
  directory_.learn(consulted);
  is_current_ |= consulted.is_current_for(pool_of(directory_.config(), gateway_));
  if (!is_current_) directory_.forget_accounts();
  if (!is_current_ && pause_ == 0s) {
    report_warning(
        "this gateway may have missed a restore, so it carries no placed group until a majority of "
        "the machines or another gateway answers. If half of the machines are gone for good, "
        "`apply` a file without them");
  }
}

void Finder::keep_storing() {
  if (storing_.valid()) {
    if (storing_.wait_for(0s) != std::future_status::ready) return;
    try {
      stored_ = storing_.get();
      trouble_.clear();
    } catch (const Error& error) {
      const std::string why = fmt::format("it cannot store the applied file: {}", error.what());
      if (std::exchange(trouble_, why) != why) report_error("{}", why);
      return;
    }
  }
  const fleet::Applied& applied = directory_.applied();
  if (!is_current_ || stored_file_.empty() || applied.number == 0 || applied.edition() == stored_)
    return;
  if (trouble_.empty()) trouble_ = fleet::kYetToStore;
  storing_ = std::async(std::launch::async, [file = stored_file_, applied] {
    replace_file(file, bytes_of(fleet::Json(applied).dump()));
    return applied.edition();
  });
}

const std::string& Finder::trouble() {
  keep_storing();
  return trouble_;
}

bool Finder::adopt(const fleet::Applied& applied, bool has_majority) {
  if (applied.edition().is_foreign_to(directory_.applied().edition())) {
    throw Error(
        "it belongs to another fleet. To give that one up, list this one's machines in its own "
        "file, and restart it");
  }
  const bool is_later = directory_.adopt(applied);
  if (has_majority && !std::exchange(is_current_, true)) hurry();
  return is_later;
}

fleet::Directory Finder::reread() const {
  fleet::Directory next(directory_.config().file);
  next.learn(directory_);
  return next;
}

bool Finder::turn(const std::set<std::string>& lost, const link::Keys& keys, Instant now) {
  keep_storing();
  if (search_.valid()) {
    if (search_.wait_for(0s) != std::future_status::ready) return false;
    const fleet::Directory before = directory_;
    try {
      take_in(search_.get());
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
