#include "replica/process/first_files.h"

#include <boost/algorithm/hex.hpp>

#include "base/aliases.h"
#include "base/codec.h"
#include "base/originals.h"
#include "base/paths.h"
#include "base/process.h"
#include "base/set_aside.h"
#include "replica/process/import_survey.h"
#include "runtime/driver/host_fetch.h"
#include "view/aside.h"
#include "volume/image.h"

namespace understudy::replica {
namespace {

using nlohmann::json;

constexpr size_t kMostNamed = 50;
constexpr std::string_view kAbandoned = "`init` was interrupted";

ServerSpec server_with_folders(const Membership& membership) {
  ServerSpec server = config::resolve_server(membership.group());
  for (const std::string& folder : server.data) {
    if (std::filesystem::is_directory(beneath_covers(folder).location)) continue;
    throw Error("the data folder {} is missing on the host of {}; create it there", folder,
                membership.name);
  }
  return server;
}

json covers_over(const std::vector<std::string>& folders) {
  json found = json::array();
  const Disks disks;
  std::vector<Alias> names;
  for (const Path folder : folders) {
    std::ranges::move(disks.names_of(beneath_covers(folder).name), std::back_inserter(names));
  }
  for (const Cover& cover : list_covers()) {
    const auto overlaps = [&](const Alias& alias) {
      return is_within(alias.name, cover.point) || is_within(cover.point, alias.name);
    };
    if (std::ranges::none_of(names, overlaps)) continue;
    found.push_back({{"replica", cover.replica}, {"folder", cover.folder.string()}});
  }
  return found;
}

// The volume has no mounts. It would get a copy for each name, and none would follow the others.
void require_one_name_each(const std::vector<std::string>& folders, bool accepts_stale_files) {
  const Disks disks;
  std::vector<Path> tops;
  tops.reserve(folders.size());
  for (const Path folder : folders) tops.push_back(beneath_covers(folder).name);
  const auto require_once_in_data = [&](const Path& place) {
    for (const Alias& alias : disks.names_of(place)) {
      const auto holds_it = [&](const Path& top) { return is_within(alias.name, top); };
      if (alias.name == place || std::ranges::none_of(tops, holds_it)) continue;
      throw Error(
          "{} and {} are the same through a bind mount, and the server would get two separate "
          "copies: unmount one",
          place.string(), alias.name.string());
    }
  };
  for (const Path& top : tops) {
    require_once_in_data(top);
    if (const auto point = disks.part_mounted_outside(top); point && !accepts_stale_files) {
      throw Error(
          "{} is a bind mount of a part of {}, and would keep the files from before `init`: "
          "unmount it, or add --accept-stale-files",
          point->string(), top.string());
    }
    for (const Path& point : disks.points_below(top)) {
      require_once_in_data(point);
      if (accepts_stale_files || !disks.is_also_outside(point, top)) continue;
      throw Error(
          "{} is also mounted outside the data folder, and the server would get a copy that never "
          "follows the host's: unmount it, or add --accept-stale-files",
          point.string());
    }
  }
}

volume::Import::Inspect refusing_keys(runtime::HostPolicy policy) {
  return [policy = std::move(policy)](const std::string& path, ByteView piece) {
    if (!runtime::spells_key(piece, policy)) return;
    throw Error(
        "{} in the image holds the cluster's key, which the server could read; give the cluster a "
        "new key first",
        path);
  };
}

json outcome_of(const volume::Copied& copied) {
  return {{"files", copied.files},
          {"bytes", copied.bytes},
          {"flagged", copied.refused},
          {"first_flagged", copied.first_refused}};
}

// The replica is then empty again, and has its room back.
void take_volume_away(const Path& folder) {
  std::filesystem::remove(folder / "manifest");
  sync_directory(folder);
  for (const Path& file : std::vector<Path>(std::filesystem::directory_iterator(folder), {})) {
    std::filesystem::remove(file);
  }
}

json unless_too_large(json outcome, const Path& folder, uint64_t room) {
  volume::CommittedFiles committed(folder);
  const uint64_t stored = volume::bytes_without_rescued_files(committed.files());
  if (stored <= room) return outcome;
  take_volume_away(folder);
  throw Error(
      "its files take {} MiB, and there is room for {} MiB, so the server could store nothing new. "
      "That is the least of `volume_limit` and each replica's `volume_room` in `status --json`. "
      "Make more room, or add --accept-full-volume",
      (stored + kMiB - 1) / kMiB, room / kMiB);
}

}  // namespace

json FirstFiles::describe(const Membership& membership) {
  trusted_.clear();
  const ServerSpec server = server_with_folders(membership);
  const auto is_empty = [](const Path& folder) {
    return std::filesystem::is_empty(beneath_covers(folder).location);
  };
  const auto is_aside = [](const Path& folder) {
    const Uncovered place = beneath_covers(folder);
    return has_files_aside(place.location) || is_part_of_an_original(place);
  };
  return {{"has_files_aside", std::ranges::any_of(server.data, is_aside)},
          {"unmovable", view::describe_unmovable_file_system(server.data, false)},
          {"covers", covers_over(server.data)},
          {"reads_trusted", volume::can_read_trusted_xattrs()},
          {"is_empty", std::ranges::all_of(server.data, is_empty)},
          {"folders", volume::identify_folders(server.data)}};
}

json FirstFiles::take_trusted(const json& request) {
  const std::string bytes = boost::algorithm::unhex(request.at("xattrs").get<std::string>());
  trusted_.merge(decode<volume::TrustedXattrs>(bytes_of(bytes)));
  return json::object();
}

json FirstFiles::progress() const {
  return {{"files", progress_->files.load()},
          {"bytes", progress_->bytes.load()},
          {"whole_work", progress_->whole_work.load()}};
}

std::vector<volume::Import> FirstFiles::followed(std::vector<volume::Import> imports) {
  const auto progress = progress_;
  const auto is_abandoned = is_abandoned_;
  for (volume::Import& each : imports) {
    each.inspect = [=, inspect = each.inspect](const std::string& path, ByteView piece) {
      if (*is_abandoned) throw Error("{}", kAbandoned);
      inspect(path, piece);
      progress->files += piece.empty() ? 1 : 0;
      progress->bytes += piece.size();
    };
  }
  return imports;
}

FirstFiles::Job FirstFiles::job_for(const json& request, const Membership& membership,
                                    const StateFolder& state) {
  *is_abandoned_ = false;
  config::Server watched = membership.group().server;
  if (request.contains("image")) watched.data.clear();
  return [job = import_job(request, membership, state), watched, folder = state.volume(),
          accepts_new_numbers = request.value("accept_new_inode_numbers", false),
          is_abandoned = is_abandoned_](const CheckpointNote& note) {
    const ImportSurvey before = survey_for_import(watched);
    if (!accepts_new_numbers) require_no_use_of_inode_numbers(before);
    before.flush();
    json outcome = job(note);
    // A cover that sees a manifest puts the originals aside, which the survey would count.
    const Path manifest = folder / "manifest";
    const Path unchecked = folder / "manifest.unchecked";
    std::filesystem::rename(manifest, unchecked);
    before.flush();
    const std::string changed = survey_for_import(watched).changed_since(before);
    if (changed.empty() && !*is_abandoned) {
      std::filesystem::rename(unchecked, manifest);
      sync_directory(folder);
      return outcome;
    }
    take_volume_away(folder);
    if (*is_abandoned) throw Error("{}", kAbandoned);
    throw Error("{} has changed during the import: stop whatever writes there, and try again",
                changed);
  };
}

FirstFiles::Job FirstFiles::import_job(const json& request, const Membership& membership,
                                       const StateFolder& state) {
  const Path folder = state.volume();
  const uint64_t room = request.value("room", UINT64_MAX);
  progress_ = std::make_shared<volume::Tally>();
  if (request.contains("image")) {
    const Path image = request.at("image").get<std::string>();
    if (!volume::is_image(image)) {
      throw Error("{} on the host of {} is not an image; `understudy export --image` writes one",
                  image.string(), membership.name);
    }
    const volume::Follower follower{
        .tally = progress_, .inspect = refusing_keys(host_policy(membership, state.path()))};
    const bool keeps_handles = request.value("keep_file_handles", false);
    return [=, data = membership.group().server.data](const CheckpointNote& note) {
      volume::CommittedFiles original(volume::volume_of_image(image));
      follower.tally->whole_work = volume::Tally::work_of(original.files().usage());
      const volume::Restored restored = volume::restore(
          original.files(), data, folder, note.base.position.index, encode(note), follower);
      json outcome = outcome_of(restored.copied);
      outcome["has_ended_handles"] = !keeps_handles && volume::end_file_handles(folder);
      outcome["rescued"] = restored.rescued;
      outcome["left_out"] = restored.left_out.size();
      outcome["first_left_out"] =
          std::span(restored.left_out).first(std::min(restored.left_out.size(), kMostNamed));
      outcome["has_losses"] = exists(image / volume::kLossesFile);
      return unless_too_large(std::move(outcome), folder, room);
    };
  }
  if (request.value("trusted", size_t{0}) != trusted_.size()) {
    throw Error("the replica restarted, or another `init` is running; try again");
  }
  for (const std::string& inner : membership.group().server.data) {
    if (!is_part_of_an_original(beneath_covers(inner))) continue;
    throw Error(
        "{0} lies in another data folder, so the host of {1} has only its files from before that "
        "one's `init`. Save the current ones with `understudy export --path {0}`, and put them in "
        "a folder of their own",
        inner, membership.name);
  }
  require_one_name_each(membership.group().server.data, request.value("accept_stale_files", false));
  return [folder, room, trusted = std::exchange(trusted_, {}),
          imports = followed(runtime::imports_for(server_with_folders(membership),
                                                  host_policy(membership, state.path())))](
             const CheckpointNote& note) {
    const std::string host_name = imports.empty() ? "" : name_of_this_host();
    json outcome = outcome_of(volume::create(folder, imports, note.base.position.index,
                                             encode(note), trusted, host_name));
    outcome["host_name"] = host_name;
    return unless_too_large(std::move(outcome), folder, room);
  };
}

}  // namespace understudy::replica
