#include "cli/export_target.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>

#include "base/report.h"
#include "volume/data_folders.h"
#include "volume/tree_copy.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

using volume::kScratchRoot;

constexpr off_t kRoomForLosses = 512 * kKiB;

// Without the folders, most of which are the host's and root's, and without sockets and pipes.
class ScratchCensus : public volume::TreeCopy {
 public:
  explicit ScratchCensus(volume::FileSystem& files)
      : TreeCopy(files, {std::string(kScratchRoot)}, volume::OnDamage::kThrow, {}) {}

  std::vector<std::string> paths;

 private:
  bool enter(const Item&) override { return trail_.shown() != volume::kLogsRoot; }
  void leave(const Item&) override {}
  bool copy_file(const Item& item) override {
    if (!S_ISREG(item.attributes.mode) && !S_ISLNK(item.attributes.mode)) return false;
    paths.push_back(trail_.whole());
    return true;
  }
};

}  // namespace

Workplace::Workplace(const Path& target) : target_(fs::absolute(target)) {
  // On the server's host, the folders above `data` may have been all that protected it.
  std::error_code failure;
  if (fs::create_directories(target_, failure)) fs::permissions(target_, fs::perms::owner_all);
  if (failure) throw SystemError(failure.value(), "cannot create the folder " + target.string());
  lock_ = open_file(target_, O_RDONLY | O_DIRECTORY);
  if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw Error("another command is using {}; export to a new folder", target.string());
  }
  for (const Path& each : fs::directory_iterator(target_)) {
    if (each == scratch() && is_directory(fs::symlink_status(each)) && fs::is_empty(each)) continue;
    throw Error("{} is not empty; export to a new folder", target.string());
  }
  fs::create_directory(scratch());
  fs::permissions(scratch(), fs::perms::owner_all);
  // So that a file beyond `ulimit -f` is refused like any other that is too large.
  std::signal(SIGXFSZ, SIG_IGN);
}

Workplace::~Workplace() {
  try {
    for (const Path& each : std::vector<Path>(fs::directory_iterator(scratch()), {})) {
      if (state_ != State::kWritten || each != tree()) volume::remove_tree(each);
    }
    if (state_ != State::kFinished) return;
    fs::remove(scratch());
    sync_directory(target_);
  } catch (const std::exception& error) {
    report_warning("{}", error.what());
  }
}

volume::Copied Workplace::write(volume::FileSystem& files, const std::vector<std::string>& paths,
                                const ExportForm& form, const volume::Expect& expect) {
  if (fs::exists(tree())) volume::remove_tree(tree());
  // Should the tree fill the disk, the list of what it lacks gets this room.
  const Path reserve = scratch() / "reserve";
  ::posix_fallocate(open_file(reserve, O_WRONLY | O_CREAT).get(), 0, kRoomForLosses);
  sync_directory(target_);
  const auto on_damage = form.skip_damaged ? volume::OnDamage::kSkip : volume::OnDamage::kThrow;
  volume::Copied copied =
      form.as_image
          ? volume::clone(files, paths, volume::volume_of_image(tree()), 0, {}, on_damage, expect)
          : volume::export_tree(files, paths, tree(), on_damage, expect);
  state_ = State::kWritten;
  try {
    fs::remove(reserve);
    sync_directory(scratch());
    if (!copied.losses.empty()) list_losses(copied.losses);
    volume::move_children(tree(), target_);
  } catch (const std::exception& error) {
    throw Error("cannot finish the export: {}. What was written is in {}{}", error.what(),
                tree().string(), copied.losses.empty() ? "" : ", and lacks what is named above");
  }
  state_ = State::kFinished;
  return copied;
}

// For whoever restores it, long after the warnings have gone.
void Workplace::list_losses(const std::string& losses) const {
  replace_file(scratch() / "losses", bytes_of(losses));
  fs::rename(scratch() / "losses", target_ / "export-losses.txt");
}

// A restore from a tree that lacks attributes would change who may read what.
void report_losses(const volume::Copied& copied, const ExportForm& form) {
  if (copied.rounded > 0) {
    report_warning("the target rounded the times of {} items, by under 2 s", copied.rounded);
  }
  std::vector<std::string> losses;
  if (copied.damaged > 0) {
    losses.push_back(fmt::format("{} damaged files or folders were skipped", copied.damaged));
  }
  if (copied.incomplete > 0) {
    losses.push_back(
        fmt::format("{} files, folders or links are missing or cut short", copied.incomplete));
  }
  const bool lacks_content = !losses.empty();
  if (copied.refused > 0) {
    losses.push_back(fmt::format(
        "the export lacks {} items' owners, access lists, other attributes or devices, first at {}",
        copied.refused, printable(copied.first_refused)));
  }
  if (losses.empty()) return;
  const std::string summary =
      fmt::format("{}. Each is named above; all the rest is whole, and can be restored",
                  fmt::join(losses, "; "));
  if (!lacks_content && form.accept_lost_attributes) return report_warning("{}", summary);
  if (copied.incomplete + copied.refused == 0) throw Error("{}", summary);
  throw Error(
      "{}. `export --image` keeps everything, as any user and on any file system with room{}",
      summary, lacks_content ? "" : "; or else export as root, or add --accept-lost-attributes");
}

std::vector<std::string> servers_paths(volume::FileSystem& files, const ExportForm& form) try {
  std::vector<std::string> paths = volume::data_folders(files);
  if (files.lookup(volume::kRootInode, kScratchRoot.substr(1)) > 0) {
    ScratchCensus census(files);
    census.run();
    paths.insert(paths.end(), census.paths.begin(), census.paths.end());
  }
  if (paths.empty()) throw Error("the group has no `data` folders, and no scratch files");
  return paths;
} catch (const volume::Damaged&) {
  if (!form.skip_damaged) throw;
  return {"/"};
}

}  // namespace understudy::cli
