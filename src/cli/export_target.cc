#include "cli/export_target.h"

#include <csignal>

#include "base/report.h"
#include "volume/tree_copy.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;

using volume::kScratchRoot;

class ScratchCensus : public volume::TreeCopy {
 public:
  explicit ScratchCensus(volume::FileSystem& files)
      : TreeCopy(files, {std::string(kScratchRoot)}, volume::OnDamage::kThrow, {}) {}

  const std::string& first() const { return first_; }
  uint64_t count() const { return count_; }

 private:
  bool enter(const Item&) override { return true; }
  void leave(const Item&) override {}
  // The server's logs are empty here.
  bool copy_file(const Item& item) override {
    if (!S_ISREG(item.attributes.mode) || item.attributes.size == 0) return false;
    if (count_++ == 0) first_ = trail_.shown().substr(kScratchRoot.size());
    return true;
  }

  std::string first_;
  uint64_t count_ = 0;
};

}  // namespace

Workplace::Workplace(const Path& target) : target_(fs::absolute(target)) {
  // On the server's host, the folders above `data` may have been all that protected it.
  std::error_code failure;
  if (fs::create_directories(target_, failure)) fs::permissions(target_, fs::perms::owner_all);
  if (failure) throw SystemError(failure.value(), "cannot create the folder " + target.string());
  if (!fs::is_empty(target_))
    throw Error("{} is not empty; export to a new folder", target.string());
  fs::create_directory(scratch());
  fs::permissions(scratch(), fs::perms::owner_all);
  // So that a file beyond `ulimit -f` is refused like any other that is too large.
  std::signal(SIGXFSZ, SIG_IGN);
}

Workplace::~Workplace() {
  try {
    if (fs::exists(scratch())) volume::remove_tree(scratch());
  } catch (const std::exception& error) {
    report_warning("{}", error.what());
  }
}

volume::Copied Workplace::write(volume::FileSystem& files, const std::vector<std::string>& paths,
                                const ExportForm& form, const volume::Expect& expect) const {
  const Path result = scratch() / "tree";
  if (fs::exists(result)) volume::remove_tree(result);
  const auto on_damage = form.skip_damaged ? volume::OnDamage::kSkip : volume::OnDamage::kThrow;
  volume::Copied copied =
      form.as_image
          ? volume::clone(files, paths, volume::volume_of_image(result), 0, {}, on_damage, expect)
          : volume::export_tree(files, paths, result, on_damage, expect);
  volume::move_children(result, target_);
  if (!copied.losses.empty()) list_losses(copied.losses);
  return copied;
}

// For whoever restores it, long after the warnings have gone.
void Workplace::list_losses(const std::string& losses) const {
  try {
    replace_file(scratch() / "losses", bytes_of(losses));
    fs::rename(scratch() / "losses", target_ / "export-losses.txt");
    sync_directory(target_);
  } catch (const std::exception& error) {
    report_warning("cannot list the losses in the target: {}", error.what());
  }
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

void warn_of_scratch_files(volume::FileSystem& files) try {
  if (files.lookup(volume::kRootInode, kScratchRoot.substr(1)) < 0) return;
  ScratchCensus census(files);
  census.run();
  if (census.count() == 0) return;
  report_warning(
      "{} files in the server's scratch folders, such as {}, are not in the export. To save them, "
      "export with --path {}",
      census.count(), census.first(), kScratchRoot);
} catch (const Error& error) {
  report_warning("the server's scratch folders are not in the export, and cannot be listed: {}",
                 error.what());
}

}  // namespace understudy::cli
