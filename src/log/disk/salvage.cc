#include "log/disk/salvage.h"

#include "log/disk/frame_writer.h"
#include "log/disk/read_back.h"

namespace understudy::log {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSetAside = "damaged";

// One of the logs that a replica has kept.
struct Version {
  Extent extent;
  bool is_whole = true;
};

// What all the versions amount to.
struct Merged {
  Extent extent;
  size_t entries_from = 0;
  size_t note_from = 0;
};

// Oldest first. A replica neither votes nor counts while its promise is incomplete, so such a
// version takes nothing away from a whole one before it.
Merged merge(const std::vector<Version>& versions) {
  Merged merged;
  for (size_t i = 0; i < versions.size(); ++i) {
    const auto& [promise, last] = versions[i].extent;
    Promise& sum = merged.extent.promise;
    if (promise.group != 0 && promise.group != sum.group) {
      merged = {versions[i].extent, i, i};
    } else if (promise.group != 0) {
      if (last >= merged.extent.last) {
        merged.extent.last = last;
        merged.entries_from = i;
      }
      const Promise before = sum;
      if (promise.epoch >= before.epoch) sum = promise;
      if (versions[i].is_whole && !promise.incomplete) {
        merged.note_from = i;
      } else {
        sum.floor = std::max(before.floor, promise.floor);
        sum.incomplete = before.incomplete;
        sum.borrowed = before.borrowed || promise.borrowed;
        if (before.incomplete) merged.note_from = merged.entries_from;
      }
    }
    if (!versions[i].is_whole) sum.incomplete = sum.group != 0;
  }
  return merged;
}

bool gains(const Merged& merged, const Extent& open) {
  const auto& [promise, last] = merged.extent;
  return promise.group != open.promise.group || last > open.last ||
         (open.promise.incomplete && !promise.incomplete);
}

struct Surveyed {
  void add(const Path& folder, const std::optional<Foothold>& checkpoint,
           std::optional<Survey> skimmed = {}) {
    folders.push_back(folder);
    const Survey& survey =
        surveys.emplace_back(skimmed ? *std::move(skimmed) : survey_log(folder, checkpoint));
    versions.push_back({survey.catalog.extent(), survey.damage.empty()});
  }

  std::vector<Path> folders;
  std::vector<Survey> surveys;
  std::vector<Version> versions;
};

Surveyed survey_set_aside(const Path& folder, const std::optional<Foothold>& checkpoint = {}) {
  Surveyed found;
  for (const Path& kept : logs_set_aside(folder)) found.add(kept, checkpoint);
  return found;
}

// The folders are damaged, damaged.2, damaged.3 and so on.
uint64_t number_of(const Path& kept) {
  return kept.has_extension() ? std::strtoull(kept.extension().c_str() + 1, nullptr, 10) : 1;
}

Path next_set_aside(const Path& folder) {
  const std::vector<Path> kept = logs_set_aside(folder);
  if (kept.empty()) return folder / kSetAside;
  return folder / fmt::format("{}.{}", kSetAside, number_of(kept.back()) + 1);
}

// The new log admits that it may be missing something, unless every entry could be copied.
void copy_intact(const Surveyed& found, const Merged& merged, SegmentLog& into) {
  EventLoop loop;
  FrameWriter writer(loop);
  const auto write = [&](const std::vector<Record>& records) {
    for (std::span rest(records); !rest.empty();) {
      writer.start(into.place(rest));
      std::optional<PlacedFrame> frame;
      while (!(frame = writer.take_durable())) loop.wait(writer.deadline());
      into.became_durable(*frame);
      rest = rest.subspan(frame->records);
    }
  };
  const Survey& source = found.surveys[merged.entries_from];
  const Index last = merged.extent.last.index;
  Promise partial = merged.extent.promise;
  partial.incomplete = partial.group != 0;
  write({partial, Reset{source.catalog.base()}, found.surveys[merged.note_from].catalog.note()});
  for (Index first = source.catalog.base().position.index + 1; first <= last;) {
    const Run run = locate(source.catalog, source.segments, first, last);
    if (run.entries.empty()) return;
    std::vector<Entry> entries;
    try {
      read_run(found.folders[merged.entries_from], run, entries);
    } catch (const Error&) {
      return;  // The disk has lost more since the survey.
    }
    write({entries.begin(), entries.end()});
    first += entries.size();
  }
  write({merged.extent.promise});
}

// Makes the log in a folder of its own, and reads it back before it takes the present one's place.
Survey replace_current(const Path& folder, const Surveyed& found, const Merged& merged,
                       uint64_t smallest_segment, uint64_t largest_segment) {
  const Path next = folder / "next";
  fs::remove_all(next);
  create_durable_folder(next);
  {
    SegmentLog log(next, survey_log(next), smallest_segment, largest_segment);
    copy_intact(found, merged, log);
  }
  Survey survey = survey_log(next);
  if (!survey.damage.empty()) {
    throw SystemError(EIO, fmt::format("the disk of {} cannot read what was just written to it",
                                       folder.string()));
  }
  fs::rename(found.folders.back(), next_set_aside(folder));
  sync_directory(folder);
  fs::rename(next, found.folders.back());
  sync_directory(folder);
  return survey;
}

// The first has what came before the trouble, and each later one was made from those before it.
// But one that goes may have held a promise that no other shows. Then the second is left as a log
// that is damaged for good, so that the others are never taken for the whole truth.
void thin_out(const Path& folder, const std::vector<Version>& versions) {
  constexpr size_t kKeptAtEachEnd = 2;
  const std::vector<Path> kept = logs_set_aside(folder);
  for (size_t i = kKeptAtEachEnd; i + kKeptAtEachEnd < kept.size(); ++i) {
    const Promise& promise = versions.at(i).extent.promise;
    const bool never_counted = versions[i].is_whole && (promise.incomplete || promise.group == 0);
    if (!never_counted) void_log(kept[1]);
    fs::remove_all(kept[i]);
  }
}

Fallback find_fallback(const Path& folder, const Survey& survey, const Foothold& checkpoint) {
  Fallback fallback(checkpoint.base);
  if (survey.catalog.base().position.index <= checkpoint.base.position.index) return fallback;
  for (const Path& kept : logs_set_aside(folder.parent_path())) {
    fallback.add_elsewhere(glean_log(kept, checkpoint).catalog.extent().last);
  }
  const Survey gleaned = glean_log(folder, checkpoint);
  for (const CatalogEntry& entry : gleaned.catalog.entries()) {
    if (!survey.segments.contains(entry.payload.sequence)) break;  // Its file is in use again.
    fallback.add(entry);
  }
  return fallback;
}

}  // namespace

std::vector<Path> logs_set_aside(const Path& folder) {
  std::vector<Path> kept;
  for (const auto& item : fs::directory_iterator(folder)) {
    if (item.path().stem() == kSetAside) kept.push_back(item.path());
  }
  std::ranges::sort(kept, {}, number_of);
  return kept;
}

bool would_gain_by_reopening(const Path& folder, const Extent& open) {
  std::vector<Version> versions = survey_set_aside(folder).versions;
  versions.push_back({open});
  return gains(merge(versions), open);
}

OpenLog open_log(const Path& folder, uint64_t smallest_segment, uint64_t largest_segment,
                 const std::optional<Foothold>& checkpoint, uint64_t most_read) {
  const Path top = fs::absolute(folder);
  const Path current = top / "current";
  create_durable_folder(current);
  Surveyed found = survey_set_aside(top, checkpoint);
  // Logs are merged by what can truly be read of each.
  found.add(current, checkpoint,
            found.folders.empty() ? skim_log(current, most_read) : std::nullopt);
  const Merged merged = merge(found.versions);

  OpenLog open;
  Survey& survey = found.surveys.back();
  if (!survey.damage.empty()) {
    open.recovered.damage = fmt::format(
        "the log is damaged: {}. Its files are kept in {} until this replica has caught up",
        survey.damage, next_set_aside(top).string());
  }
  if (!survey.damage.empty() || gains(merged, found.versions.back().extent)) {
    survey = replace_current(top, found, merged, smallest_segment, largest_segment);
    thin_out(top, found.versions);
  }
  if (checkpoint) survey.fallback = find_fallback(current, survey, *checkpoint);
  open.log =
      std::make_unique<SegmentLog>(current, std::move(survey), smallest_segment, largest_segment);

  const Catalog& catalog = open.log->catalog();
  open.recovered.promise = catalog.promise();
  open.recovered.note = catalog.note().bytes;
  open.recovered.base = catalog.base();
  for (const CatalogEntry& entry : catalog.entries()) open.recovered.entries.push_back(entry.base);
  return open;
}

// Until the last of the others is gone, a start takes up the one that ends latest, as before.
void replace_by_fallback(const Path& folder, uint64_t smallest_segment, uint64_t largest_segment,
                         const std::optional<Foothold>& checkpoint) {
  Surveyed found = survey_set_aside(folder);
  found.add(folder / "current", {});
  const Merged before = merge(found.versions);
  Merged after{.extent = {before.extent.promise.giving_up(before.extent.last)},
               .note_from = before.note_from};
  const bool has_checkpoint = checkpoint && checkpoint->group == before.extent.promise.group;
  for (size_t i = 0; i < found.folders.size(); ++i) {
    found.surveys[i] = has_checkpoint ? glean_log(found.folders[i], *checkpoint) : Survey();
    const Position last = found.surveys[i].catalog.extent().last;
    if (last >= after.extent.last)
      std::tie(after.extent.last, after.entries_from) = std::pair(last, i);
  }
  replace_current(folder, found, after, smallest_segment, largest_segment);
  for (const Path& kept : logs_set_aside(folder)) fs::remove_all(kept);
  sync_directory(folder);
}

}  // namespace understudy::log
