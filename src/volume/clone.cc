// Copies chosen paths from one volume to a new one, which can hold whatever the first did.
#include <sys/stat.h>

#include <unordered_map>

#include "volume/builder.h"
#include "volume/data_folders.h"
#include "volume/handle_key.h"
#include "volume/host_name.h"
#include "volume/pool.h"
#include "volume/spellings.h"
#include "volume/tree_copy.h"
#include "volume/ways.h"
#include "volume/whereabouts.h"

namespace understudy::volume {
namespace {

// Each call is given the time that leaves the original's times of birth and change.
class Cloner : public TreeCopy {
 public:
  using TreeCopy::TreeCopy;

  Copied write_to(const Folder& folder, const std::optional<DataFolders>& data, Index index,
                  Bytes note) {
    // The seed decides each name's place in its directory, from which a client may go on listing.
    builder_.emplace(folder, files_.seed());
    to().continue_numbers_of(files_);
    despite_damage([&] {
      expect(record_ways(to(), recorded_ways(files_)));
      expect(record_spellings(to(), recorded_spellings(files_)));
      expect(record_host_name(to(), recorded_host_name(files_)));
      if (const auto key = recorded_handle_key(files_)) {
        expect(record_handle_key(to(), *key));
        expect(record_first_dated_snapshot(to(), 0));
        if (const uint64_t generation = file_handle_generation(files_))
          expect(record_file_handle_generation(to(), generation));
      }
    });
    run();
    copy_limits();
    if (data) expect(record_data_folders(to(), *data));
    builder_->commit(index, std::move(note));
    return std::move(copied_);
  }

 private:
  FileSystem& to() { return builder_->files(); }

  int64_t expect(int64_t result) const {
    if (result < 0) throw SystemError(-result, fmt::format("cannot copy {}", trail_.shown()));
    return result;
  }

  // They come last, since files may exceed them. A runtime counts what they cover.
  void copy_limits() {
    const Quotas& quotas = files_.quotas();
    to().limit_each_user(quotas.each_user);
    for (const auto& [uid, limit] : quotas.user_limits) to().limit_user(uid, limit);
    for (const auto& [copy, folder] : quota_folders_) {
      if (folder.quota.limit != kUnlimited)
        to().limit_folder(copy, folder.quota.limit, folder.path);
    }
  }

  bool enter(const Item& directory) override {
    directories_.push_back(make(directory));
    if (const auto& folders = files_.quotas().folders; folders.contains(directory.inode))
      quota_folders_[directories_.back()] = folders.at(directory.inode);
    return true;
  }

  void leave(const Item& directory) override {
    const Inode copy = directories_.back();
    directories_.pop_back();
    finish(directory, copy);
  }

  bool copy_file(const Item& item) override {
    if (const auto first = linked_.find(item.inode); first != linked_.end()) {
      expect(to().link(first->second, directories_.back(), item.name, item.attributes.changed));
      return false;
    }
    const Inode copy = make(item);
    try {
      if (S_ISREG(item.attributes.mode)) copy_content(item, copy);
      finish(item, copy);
    } catch (const Damaged&) {
      to().unlink(directories_.back(), item.name, {});
      std::erase_if(pooled_, [&](const auto& each) { return each.second.place.object == copy; });
      throw;
    }
    if (item.attributes.links > 1) linked_[item.inode] = copy;
    return true;
  }

  // It is closed to all until it is finished.
  Inode make(const Item& item) {
    const Attributes& original = item.attributes;
    const std::string target = S_ISLNK(original.mode) ? files_.read_link(item.inode) : "";
    const NewInode what{original.mode & S_IFMT, original.uid, original.gid,
                        original.device,        target,       item.inode};
    return expect(to().create(directories_.back(), item.name, what, original.born));
  }

  void copy_content(const Item& item, Inode copy) {
    Bytes shown;
    read_content(item.inode, [&](uint64_t offset, ByteView piece) {
      if (follower_.inspect) {
        shown.erase(shown.begin(), shown.end() - std::min(shown.size(), Import::kOverlap));
        append(shown, piece);
        follower_.inspect(trail_.shown(), shown);
      }
      copy_piece(item.inode, copy, offset, piece);
      builder_->write_back_if_due();
      return true;
    });
    expect(to().truncate(copy, item.attributes.size, {}));
    for (const Extent extent : files_.reserved_past_end(item.inode)) {
      expect(builder_->reserve(copy, extent));
    }
  }

  // What files share stays shared, or the copy might not fit where the original did.
  void copy_piece(Inode file, Inode copy, uint64_t offset, ByteView piece) {
    const uint64_t end = offset + piece.size();
    const auto write = [&](uint64_t first, uint64_t count) {
      const uint64_t start = first * kBlockSize;
      const ByteView bytes =
          piece.subspan(start - offset, std::min(count * kBlockSize, end - start));
      expect(to().write(copy, start, bytes, std::nullopt));
    };
    INVARIANT(offset % kBlockSize == 0);
    for (auto [first, left, stored] :
         files_.whereabouts_of(file).runs(offset / kBlockSize, blocks_for(end))) {
      if (stored.object != Pool::kBlocks) {
        write(first, left);
        continue;
      }
      for (uint64_t count = 0; left > 0; first += count, stored.block += count, left -= count) {
        const auto next = pooled_.upper_bound(stored.block);
        if (next != pooled_.end() && next->second.first <= stored.block) {
          const Place& place = next->second.place;
          count = std::min(left, next->first - stored.block);
          expect(to().share({place.object, place.block + (stored.block - next->second.first)},
                            {copy, first}, count, std::min(end, (first + count) * kBlockSize), {}));
        } else {
          count = next == pooled_.end() ? left : std::min(left, next->second.first - stored.block);
          write(first, count);
          pooled_[stored.block + count] = {stored.block, {copy, first}};
        }
      }
    }
  }

  void finish(const Item& item, Inode copy) {
    const Attributes& original = item.attributes;
    if (const FileSystem::Xattrs xattrs = xattrs_of(item); !xattrs.empty()) {
      expect(to().store_xattrs(copy, xattrs, {}));
    }
    to().change(copy,
                {.permissions = original.mode,
                 .accessed = original.accessed,
                 .modified = original.modified},
                original.changed);
  }

  // A run of the original's pool, and where the copy first has it.
  struct Pooled {
    uint64_t first = 0;
    Place place;
  };

  std::optional<Builder> builder_;
  std::map<uint64_t, Pooled> pooled_;  // By their ends.
  std::vector<Inode> directories_ = {kRootInode};
  std::unordered_map<Inode, Inode> linked_;
  std::map<Inode, Quotas::Folder> quota_folders_;  // By the copy's number.
};

// What a copy of `paths` will have of the data folders.
std::optional<DataFolders> data_folders_in(FileSystem& files, const std::vector<std::string>& paths,
                                           OnDamage on_damage) try {
  const std::optional<DataFolders> whole = recorded_data_folders(files);
  if (!whole) return std::nullopt;
  DataFolders copied;
  for (const std::string& folder : *whole) {
    if (lies_in(paths, folder)) copied.push_back(folder);
  }
  for (const std::string& path : paths) {
    if (lies_in(*whole, path) && !lies_in(copied, path)) copied.push_back(path);
  }
  return copied;
} catch (const Damaged&) {
  if (on_damage == OnDamage::kThrow) throw;
  return std::nullopt;
}

}  // namespace

Copied clone(FileSystem& files, const std::vector<std::string>& paths, const Folder& to,
             Index index, Bytes note, OnDamage on_damage, const Follower& follower) {
  return Cloner(files, paths, on_damage, follower)
      .write_to(to, data_folders_in(files, paths, on_damage), index, std::move(note));
}

}  // namespace understudy::volume
