#include "log/disk/salvage.h"

#include "log/disk/frame_writer.h"
#include "log/disk/read_back.h"

namespace understudy::log {
namespace {

constexpr Index kEntriesPerCopy = 256;

// The new log admits that it may be missing something.
void copy_intact(const Path& folder, Survey survey, SegmentLog& into) {
  EventLoop loop;
  FrameWriter writer(loop);
  const auto write = [&](const std::vector<Record>& records) {
    for (std::span rest(records); !rest.empty();) {
      writer.start(into.place(rest));
      std::optional<PlacedFrame> frame;
      while (!(frame = writer.take_durable())) loop.wait(kNever);
      into.became_durable(*frame);
      rest = rest.subspan(frame->records);
    }
  };
  Opening found = survey.catalog.opening();
  found.promise.incomplete = found.promise.group != 0;
  write({found.promise, Reset{found.base}, found.note});
  if (found.last == found.base.position.index) return;
  const SegmentLog damaged(folder, std::move(survey), kBlockSize, kBlockSize);
  for (Index first = found.base.position.index + 1; first <= found.last; first += kEntriesPerCopy) {
    std::vector<Entry> entries;
    try {
      entries = read_back(damaged, first, std::min(found.last, first + kEntriesPerCopy - 1));
    } catch (const Error&) {
      return;  // The disk has lost more since the survey.
    }
    write({entries.begin(), entries.end()});
  }
}

}  // namespace

OpenLog open_log(const Path& folder, uint64_t smallest_segment, uint64_t largest_segment) {
  const Path current = std::filesystem::absolute(folder) / "current";
  OpenLog open;
  create_durable_folder(current);
  Survey survey = survey_log(current);
  std::optional<Survey> damaged;
  const Path kept = current.parent_path() / "damaged";
  if (!survey.damage.empty()) {
    open.recovered.damage = fmt::format(
        "the log is damaged: {}. Its files are kept in {}, which may be deleted once this replica "
        "has caught up",
        survey.damage, kept.string());
    std::filesystem::remove_all(kept);
    std::filesystem::rename(current, kept);
    create_durable_folder(current);
    damaged = std::exchange(survey, survey_log(current));
  }
  open.log =
      std::make_unique<SegmentLog>(current, std::move(survey), smallest_segment, largest_segment);
  if (damaged) copy_intact(kept, std::move(*damaged), *open.log);

  const Catalog& catalog = open.log->catalog();
  open.recovered.promise = catalog.promise();
  open.recovered.note = catalog.note().bytes;
  open.recovered.base = catalog.base();
  for (const CatalogEntry& entry : catalog.entries()) open.recovered.entries.push_back(entry.base);
  return open;
}

}  // namespace understudy::log
