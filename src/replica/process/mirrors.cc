#include "replica/process/mirrors.h"

#include "base/error.h"
#include "base/report.h"

namespace understudy::replica {
namespace {

using nlohmann::json;

// These bound what a caller with only a mirror's key can have stored.
constexpr size_t kMostMirrors = 16;
constexpr size_t kLongestName = 255;

}  // namespace

Mirrors::Mirrors(const Path& state) : file_(state / "mirrors") {
  try {
    if (!exists(file_)) return;
    const json stored = json::parse(read_file(file_));
    stored.at("mirrors").get_to(heard_);
    stored.at("last_backup_s").get_to(last_backup_s_);
  } catch (const std::exception& error) {
    report_warning("the ages of far copies in {} are lost: {}", file_.string(), error.what());
  }
}

void Mirrors::hear(const json& report, Duration now) {
  const std::string name = report.at("name");
  if (name.size() > kLongestName) throw Error("its name has over {} bytes", kLongestName);
  const std::string trouble = report.value("trouble", "");
  if (trouble.size() > kLongestTrouble) throw Error("its report is too long");
  if (!heard_.contains(name) && heard_.size() == kMostMirrors) {
    throw Error("it knows of {} mirrors already: see `understudy mirror --forget`", kMostMirrors);
  }
  heard_[name] = {static_cast<double>(now / 1.0s) - report.at("age_s").get<double>(),
                  report.at("every_s"), report.at("damaged_blocks"), trouble};
  save();
}

bool Mirrors::forget(const std::string& name) {
  if (heard_.erase(name) == 0) return false;
  save();
  return true;
}

json Mirrors::describe(Duration now) const {
  json all = json::array();
  for (const auto& [name, heard] : heard_) {
    all.push_back({{"name", name},
                   {"age_s", std::max<double>(now / 1.0s - heard.time_s, 0.0)},
                   {"every_s", heard.every_s},
                   {"damaged_blocks", heard.damaged_blocks},
                   {"trouble", heard.trouble}});
  }
  return all;
}

void Mirrors::hear_of_backup(Duration now) {
  last_backup_s_ = static_cast<double>(now / 1.0s);
  save();
}

void Mirrors::save() {
  const json stored{{"mirrors", heard_}, {"last_backup_s", last_backup_s_}};
  writer_.submit([file = file_, text = stored.dump()] {
    try {
      replace_file(file, bytes_of(text));
    } catch (const std::exception& error) {
      report_warning("cannot record a far copy's age in {}: {}", file.string(), error.what());
    }
  });
}

}  // namespace understudy::replica
