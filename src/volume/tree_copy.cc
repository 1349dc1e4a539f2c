#include "volume/tree_copy.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/paths.h"
#include "base/report.h"
#include "volume/data_folders.h"
#include "volume/scratch.h"

namespace understudy::volume {
namespace {

// They are taken in the order of their inodes, in which their blocks lie. In the order of their
// names, each file of a large directory would need blocks that have just left the cache.
constexpr size_t kEntriesAtOnce = 1 << 20;
constexpr size_t kExpectedAtOnce = 128;
constexpr Inode kLostAndFound = 0;  // The volume has no such inode.

// Sockets, pipes and devices in scratch folders hold nothing.
bool is_left_out(uint32_t mode, std::string_view path) {
  return !S_ISDIR(mode) && !S_ISREG(mode) && !S_ISLNK(mode) &&
         path.starts_with(std::string(kScratchRoot) + '/');
}

}  // namespace

TreeCopy::TreeCopy(FileSystem& files, const std::vector<std::string>& paths, OnDamage on_damage,
                   Follower follower)
    : files_(files), follower_(std::move(follower)), on_damage_(on_damage) {
  std::vector<std::vector<Item>> chains;
  std::set<Inode> chosen;
  for (const std::string& path : paths) {
    trail_.push(Path(path).relative_path().native());
    despite_damage([&] {
      const std::vector<Item>& chain = chains.emplace_back(resolve(path));
      if (!chain.empty()) chosen.insert(chain.back().inode);
    });
    trail_ = {};
  }
  if (!chosen.contains(kRootInode)) above_[kRootInode];
  for (const std::vector<Item>& chain : chains) {
    for (size_t i = 1; i < chain.size() && !chosen.contains(chain[i - 1].inode); ++i) {
      above_[chain[i - 1].inode][chain[i].name] = chain[i].inode;
    }
  }
}

// From the root on. Empty for a data folder that a rescue could not copy.
std::vector<TreeCopy::Item> TreeCopy::resolve(const Path& path) {
  std::vector<Item> chain = {{"", kRootInode}};
  for (const Path& name : path.relative_path()) {
    if (name.empty() || name == ".") continue;
    const int64_t inode = name == ".." ? -ENOENT : files_.lookup(chain.back().inode, name.native());
    if (inode < 0) {
      if (std::ranges::count(data_folders(files_), tidy(path).string()) > 0) return {};
      throw Error(
          "the group's files do not include /{}; name a folder of `data`, by its whole path",
          path.relative_path().string());
    }
    chain.push_back({name, static_cast<Inode>(inode)});
  }
  return chain;
}

void TreeCopy::run() {
  levels_.push_back({{.inode = kRootInode, .is_above = above_.contains(kRootInode)}});
  for (;;) {
    Level& level = levels_.back();
    if (!level.waiting.empty()) {
      expect_next(level);
      auto [name, inode, is_above] = std::move(level.waiting.back());
      level.waiting.pop_back();
      visit({std::move(name), inode, {}, is_above});
    } else if (level.offset) {
      despite_damage([&] { list_more(level); });
      std::ranges::stable_sort(level.waiting, std::greater(), &Entry::inode);
    } else if (levels_.size() > 1) {
      despite_damage([&] { leave(level.directory); });
      levels_.pop_back();
      trail_.pop();
    } else if (copied_.damaged > 0 && !std::exchange(has_gathered_, true)) {
      gather_nameless();
    } else {
      return;
    }
  }
}

void TreeCopy::list_more(Level& level) {
  const Inode directory = level.directory.inode;
  const uint64_t offset = *std::exchange(level.offset, std::nullopt);
  if (level.directory.is_above) {
    for (const auto& [name, inode] : above_.at(directory)) {
      level.waiting.push_back({name, inode, above_.contains(inode)});
    }
    return;
  }
  const auto take = [&](const Listed& entry) {
    if (entry.name == "." || entry.name == "..") return true;
    if (entry.name.empty() || entry.name.find('/') != std::string_view::npos) {
      throw Error("directory {} of the volume is malformed", directory);
    }
    level.waiting.push_back({std::string(entry.name), entry.inode});
    if (level.waiting.size() == kEntriesAtOnce) level.offset = entry.next;
    return !level.offset;
  };
  std::function<void(const Damaged&)> skip;
  if (on_damage_ == OnDamage::kSkip) skip = std::bind_front(&TreeCopy::report_damage, this);
  files_.list(directory, offset, take, skip);
}

void TreeCopy::expect_next(Level& level) {
  if (!follower_.expect || level.directory.is_above) return;
  if (level.expected == 0) {
    level.expected = std::min(level.waiting.size(), kExpectedAtOnce);
    std::vector<Inode> inodes(level.expected);
    std::ranges::transform(std::span(level.waiting).last(inodes.size()), inodes.rbegin(),
                           &Entry::inode);
    despite_damage([&] { follower_.expect(inodes); });
  }
  --level.expected;
}

void TreeCopy::visit(Item item) {
  trail_.push(item.name);
  if (levels_.size() == 1) top_names_.insert(item.name);
  ++follower_.tally->files;
  bool is_made = false;
  despite_damage([&] {
    if (item.inode != kLostAndFound) item.attributes = files_.attributes(item.inode);
    if (is_left_out(item.attributes.mode, trail_.whole())) return;
    is_made = S_ISDIR(item.attributes.mode) ? enter(item) : copy_file(item);
  });
  if (is_made && !item.is_above) ++copied_.files;
  if (is_made && S_ISDIR(item.attributes.mode)) {
    levels_.push_back({std::move(item)});
  } else {
    trail_.pop();
  }
}

// It is closed, since the folders that guarded those files are unknown.
void TreeCopy::gather_nameless() {
  for (const Inode inode : files_.find_nameless()) {
    above_[kLostAndFound][fmt::format("#{}", inode)] = inode;
  }
  if (!above_.contains(kLostAndFound)) return;
  std::string name(kRescueFolder);
  for (int number = 2; top_names_.contains(name); ++number) {
    name = fmt::format("{}.{}", kRescueFolder, number);
  }
  const Item folder{name, kLostAndFound, {.mode = S_IFDIR | S_IRWXU}, true};
  trail_.push(folder.name);
  uint64_t not_a_loss = 0;
  report_loss(trail_, not_a_loss,
              fmt::format("has {} sound files or folders whose names were lost",
                          above_.at(kLostAndFound).size()));
  trail_.pop();
  visit(folder);
}

FileSystem::Xattrs TreeCopy::xattrs_of(const Item& item) {
  return item.inode == kLostAndFound ? FileSystem::Xattrs() : files_.xattrs(item.inode);
}

void TreeCopy::despite_damage(const std::function<void()>& step) {
  try {
    step();
  } catch (const Damaged& damage) {
    if (on_damage_ == OnDamage::kThrow)
      throw Damaged("cannot copy {}: {}", trail_.shown(), damage.what());
    report_damage(damage);
  }
}

void TreeCopy::report_damage(const Damaged& damage) {
  report_loss(trail_, copied_.damaged, fmt::format("is missing or incomplete: {}", damage.what()));
}

void TreeCopy::read_content(Inode file, const std::function<bool(uint64_t, ByteView)>& take) {
  for (int64_t offset = 0; (offset = files_.seek_data(file, offset)) >= 0;) {
    for (const int64_t hole = files_.seek_hole(file, offset); offset < hole;) {
      const auto piece = MutableBytes(buffer_).first(std::min<uint64_t>(hole - offset, kMiB));
      files_.read(file, offset, piece);
      if (!take(offset, piece)) return;
      offset += piece.size();
      copied_.bytes += piece.size();
      follower_.tally->bytes += piece.size();
    }
  }
}

void TreeCopy::report_loss(const Trail& trail, uint64_t& count, std::string_view what) {
  ++count;
  const std::string line = fmt::format("{} {}", trail.shown(), what);
  report_warning("{}", line);
  (copied_.losses += printable(line)) += '\n';
}

}  // namespace understudy::volume
