#include "shares/copy.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include "volume/closed_folders.h"

namespace understudy::shares {
namespace {

using volume::Inode;

constexpr uint64_t kPiece = volume::FetchedFiles::kPieceBytes;
// Each level takes some of this thread's stack, and one of the agent's descriptors to remove it.
constexpr size_t kDeepest = 1000;
// So many files' first blocks are fetched together.
constexpr size_t kBatch = 128;

void add_owners(const Describe& file, Owners& owners) {
  owners.users.insert(file.uid);
  owners.groups.insert(file.gid);
  for (const auto& [name, list] : file.xattrs) {
    if (!name.starts_with("system.posix_acl_")) continue;
    posix_acl_xattr_entry entry{};
    for (size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= list.size();
         at += sizeof entry) {
      std::memcpy(&entry, &list[at], sizeof entry);
      if (entry.e_tag == ACL_USER) owners.users.insert(entry.e_id);
      if (entry.e_tag == ACL_GROUP) owners.groups.insert(entry.e_id);
    }
  }
}

}  // namespace

Copy::Copy(Path arrival, std::function<void(Step)> send)
    : arrival_(std::move(arrival)), send_(std::move(send)) {}

Copy::Pass Copy::pass(volume::FetchedFiles& source, Inode folder) {
  source_ = &source;
  pass_ = {};
  levels_.clear();
  entered_ = 0;
  names_missing_.clear();
  top_.inode = folder;
  send_(Enter{arrival_});
  update(kArrivingTree, top_);
  for (const auto& each : names_missing_) {
    if (each.second.first == 0) continue;
    throw Unmovable("{} has a hard link outside the folder: replace one of the two by a copy",
                    each.second.second);
  }
  const uint64_t closed = volume::files_closed_with(source.files(), folder);
  pass_.strays = closed - std::min(closed, pass_.files - pass_.uncounted);
  return pass_;
}

// A step in a folder may change that folder's dates.
void Copy::send(Step step) {
  for (; entered_ < levels_.size(); ++entered_) send_(Enter{levels_[entered_].name});
  if (!levels_.empty()) levels_.back().folder->fingerprint = 0;
  send_(std::move(step));
}

std::string Copy::path_of(const std::string& name) const {
  Path path;
  for (size_t level = 1; level < levels_.size(); ++level) path /= levels_[level].name;
  return path / name;
}

std::string Copy::path_of_shared(Inode inode) const {
  return arrival_ / kArrivingLinks / std::to_string(inode);
}

void Copy::update(const std::string& path, Copied& copied) {
  volume::FileSystem& files = source_->files();
  const volume::Attributes facts = files.attributes(copied.inode);
  const uint64_t fingerprint = source_->fingerprint(copied.inode);
  ++pass_.files;
  pass_.uncounted += volume::is_closed_with(files, copied.inode, top_.inode) ? 0 : 1;
  if (S_ISDIR(facts.mode)) {
    if (levels_.size() == kDeepest) throw Unmovable("it is over {} folders deep", kDeepest);
    levels_.push_back({path, &copied});
    update_names(copied);
    levels_.pop_back();
    for (; entered_ > levels_.size(); --entered_) send_(Enter{".."});
  }
  if (fingerprint == copied.fingerprint) return;
  copied.fingerprint = 0;
  if (S_ISREG(facts.mode)) update_content(path, copied, facts.size);
  Describe step{path,
                facts.mode,
                facts.uid,
                facts.gid,
                facts.accessed,
                facts.modified,
                files.xattrs(copied.inode)};
  add_owners(step, owners_);
  send(std::move(step));
  copied.fingerprint = fingerprint;
}

void Copy::make(const std::string& name, Copied& copied, Inode inode, bool may_share) {
  const volume::Attributes facts = source_->files().attributes(inode);
  const bool is_shared = may_share && !S_ISDIR(facts.mode) && facts.links > 1;
  if (copied.inode == inode && copied.is_shared == is_shared) return;
  if (is_shared) make(path_of_shared(inode), shared_[inode], inode, false);
  const std::string target = S_ISLNK(facts.mode) ? source_->files().read_link(inode) : "";
  if (copied.inode != 0) send(Remove{name});
  is_shared ? send(HardLink{name, path_of_shared(inode)})
            : send(Make{name, facts.mode & S_IFMT, facts.device, target});
  copied = {.inode = inode, .is_shared = is_shared};
}

void Copy::update_names(Copied& folder) {
  std::vector<std::string> names;
  std::vector<Inode> inodes;
  source_->files().list(folder.inode, 0, [&](const volume::Listed& entry) {
    if (entry.name == "." || entry.name == "..") return true;
    names.emplace_back(entry.name);
    inodes.push_back(entry.inode);
    return true;
  });
  const std::set<std::string_view> present(names.begin(), names.end());
  std::erase_if(folder.children, [&](const auto& child) {
    if (present.contains(child.first)) return false;
    if (child.second.inode != 0) send(Remove{child.first});
    return true;
  });
  const bool is_new = folder.children.empty();
  for (size_t i = 0; i < names.size(); ++i) {
    if (i % kBatch == 0) {
      const auto batch = std::span(inodes).subspan(i, std::min(kBatch, names.size() - i));
      is_new ? source_->expect_in_walk(batch) : source_->expect_attributes(batch);
    }
    Copied& child = folder.children[names[i]];
    make(names[i], child, inodes[i], true);
    if (!child.is_shared) {
      update(names[i], child);
      continue;
    }
    const auto [missing, is_first] = names_missing_.try_emplace(
        inodes[i], source_->files().attributes(inodes[i]).links, path_of(names[i]));
    --missing->second.first;
    if (is_first) update(path_of_shared(inodes[i]), shared_.at(inodes[i]));
  }
}

void Copy::update_content(const std::string& path, Copied& file, uint64_t size) {
  if (size != file.size) {
    send(Resize{path, size});
    const uint64_t kept = std::min(size, std::exchange(file.size, size)) / kPiece;
    file.pieces.erase(file.pieces.upper_bound(kept), file.pieces.end());
    if (file.pieces.contains(kept)) file.pieces[kept] = 0;
  }
  for (uint64_t next = 0; next * kPiece < size;) {
    const int64_t data = source_->files().seek_data(file.inode, next * kPiece);
    const uint64_t piece = data < 0 ? size / kPiece + 1 : data / kPiece;
    const auto first_gone = file.pieces.lower_bound(next);
    const auto end_of_gone = file.pieces.lower_bound(piece);
    if (first_gone != end_of_gone) {
      send(Erase{path, next * kPiece, (piece - next) * kPiece});
      file.pieces.erase(first_gone, end_of_gone);
    }
    if (data >= 0) send_piece(path, file, piece, size);
    next = piece + 1;
  }
}

void Copy::send_piece(const std::string& path, Copied& file, uint64_t piece, uint64_t size) {
  volume::FileSystem& files = source_->files();
  const uint64_t fingerprint = source_->fingerprint_of_piece(file.inode, piece);
  const auto [known, is_new] = file.pieces.try_emplace(piece);
  if (known->second == fingerprint && fingerprint != 0) return;
  known->second = 0;
  const uint64_t end = std::min((piece + 1) * kPiece, size);
  for (uint64_t offset = piece * kPiece; offset < end;) {
    const int64_t data = files.seek_data(file.inode, offset, end - offset);
    const uint64_t start = data < 0 ? end : std::min<uint64_t>(data, end);
    // A hole that ended with the file would leave its last block, as zeros.
    const uint64_t end_of_hole = start == end ? (piece + 1) * kPiece : start;
    if (start > offset && !is_new) send(Erase{path, offset, end_of_hole - offset});
    if (start == end) break;
    offset = std::min<uint64_t>(files.seek_hole(file.inode, start, end - start), end);
    Bytes bytes(offset - start);
    INVARIANT(std::cmp_equal(files.read(file.inode, start, bytes), bytes.size()));
    pass_.bytes += bytes.size();
    send(Write{path, start, std::move(bytes)});
  }
  known->second = fingerprint;
}

}  // namespace understudy::shares
