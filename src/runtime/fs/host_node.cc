#include "runtime/fs/host_node.h"

#include <dirent.h>

#include <algorithm>

#include "runtime/fs/acl.h"
#include "runtime/fs/host_cache.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

constexpr size_t kPiecesInFlight = 8;

uint64_t all_stored = 0;

// Those that are not directories, by path and then by age.
auto& live_files = *new std::map<std::string, std::map<uint64_t, const HostNode*>>;

// A file keeps its number, and with it its locks, for as long as any node of it lives. One that has
// replaced it gets another. Two machines have no common identity for a file, so there it is the
// same if it looks so, and copying up goes by the content.
uint64_t choose_inode(const std::string& path, const HostFacts& facts) {
  const auto live = live_files.find(path);
  if (S_ISDIR(facts.mode) || live == live_files.end()) return inode_for_path(path);
  std::set<uint64_t> taken;
  std::set<uint64_t> taken_here;
  for (const auto& [id, node] : live->second) {
    if (node->facts().file == facts.file && node->type() == (facts.mode & S_IFMT)) {
      return node->key().inode;
    }
    taken.insert(node->key().inode);
    if (node->facts().machine == facts.machine) taken_here.insert(node->key().inode);
  }
  for (const auto& [id, node] : live->second) {
    if (!taken_here.contains(node->key().inode) && node->type() == (facts.mode & S_IFMT) &&
        node->facts().size == facts.size) {
      return node->key().inode;
    }
  }
  uint64_t inode = inode_for_path(path);
  while (taken.contains(inode)) ++inode;
  return inode;
}

}  // namespace

HostNode::HostNode(std::string path, HostFacts facts)
    : Saved(facts.mode),
      path_(std::move(path)),
      inode_(choose_inode(path_, facts)),
      facts_(std::move(facts)) {
  enter();
}

uint64_t HostNode::stored_bytes() {
  return all_stored;
}

std::vector<const HostNode*> HostNode::all_mapped() {
  std::vector<const HostNode*> mapped;
  for (const auto& [path, nodes] : live_files) {
    for (const auto& [id, node] : nodes) {
      if (node->mapping() != nullptr) mapped.push_back(node);
    }
  }
  return mapped;
}

bool HostNode::take_facts(const HostFacts& facts) {
  if (!is_directory() || !S_ISDIR(facts.mode)) return false;
  const auto access = [](const HostFacts& of) {
    return std::tie(of.mode, of.uid, of.gid, of.access_acl, of.folder_xattrs);
  };
  const bool differs = is_made_up() || access(facts_) != access(facts);
  facts_ = facts;
  return differs;
}

void HostNode::enter() {
  if (!is_directory()) live_files[path_][id()] = this;
}

HostNode::~HostNode() {
  if (const auto live = live_files.find(path_); live != live_files.end()) {
    live->second.erase(id());
    if (live->second.empty()) live_files.erase(live);
  }
  or_fail([this] { drop_content(); });
}

bool HostNode::is_same_file(const HostNode& other) const {
  if (inode_ != other.inode_) return false;
  if (facts_.file == other.facts_.file || !complete_ || !other.complete_) return true;
  Bytes own(kHostPieceSize);
  Bytes others(kHostPieceSize);
  for (uint64_t offset = 0; !own.empty(); offset += kHostPieceSize) {
    own.resize(read(offset, own));
    others.resize(other.read(offset, others));
    if (own != others) return false;
  }
  return true;
}

Attributes HostNode::attributes() const {
  return {.mode = facts_.mode,
          .uid = facts_.uid,
          .gid = facts_.gid,
          .links = 1,  // For a directory: the count of its subdirectories is unknown.
          .size = facts_.size,
          .blocks = (facts_.size + volume::kBlockSize - 1) / volume::kBlockSize,
          .accessed = facts_.modified,
          .modified = facts_.modified,
          .changed = facts_.modified,
          .born = facts_.modified};
}

Xattrs HostNode::xattrs() const {
  if (facts_.access_acl.empty()) return {};
  return {{std::string(kAccessAcl), facts_.access_acl}};
}

Ref<Node> HostNode::child(Thread& thread, std::string_view name, const Ahead& ahead) {
  return host_cache().find(thread, join_path(path_, name), ahead);
}

Ref<Node> HostNode::parent(Thread& thread) {
  Ref<Node> parent = host_cache().find(thread, std::string(directory_of(path_)), {});
  if (!parent) fail(ENOENT);
  return parent;
}

std::vector<DirectoryEntry> HostNode::entries(Thread& thread) {
  std::map<std::string, uint8_t> names = host_cache().pinned_in(path_);
  const Ref<HostNode> current = host_cache().fetch(thread, path_);
  // A folder above a mount need not exist on this host.
  if (!current->listing() && names.empty()) fail(current->content_error());
  for (const HostName& listed : current->listing_) names.emplace(listed.name, listed.type);

  std::vector<DirectoryEntry> entries;
  entries.reserve(names.size());
  for (const auto& [name, type] : names) {
    entries.push_back({name, inode_for_path(join_path(path_, name)), type});
  }
  return entries;
}

std::optional<uint8_t> HostNode::listed_type(std::string_view name) const {
  const auto found = std::ranges::lower_bound(
      listing_, name, {}, [](const HostName& listed) { return std::string_view(listed.name); });
  if (found == listing_.end() || found->name != name) return std::nullopt;
  return found->type;
}

Ref<Node> HostNode::with_content(Thread& thread) {
  if (!is_regular() || complete_) return Ref<Node>(this);
  const Ref<HostNode> current = host_cache().fetch(thread, path_);
  if (current->complete_) return current;
  const int error = current->content_error_;
  if (error == EFBIG) {
    notice("the host's file {} is too large to replicate on demand; put its folder in `data`",
           path_);
  }
  report_host_error(path_, error);
  if (error != EFBIG && error != EACCES) current->drop_content();  // Worth another try.
  fail(error);
}

size_t HostNode::read(uint64_t offset, MutableBytes into) const {
  return store().read(stored_, offset, into);
}

void HostNode::begin_content(HostFacts facts, const Piece& first) {
  const uint64_t largest = is_regular() ? kLargestFile : kLargestListing;
  if (first.error != 0) return drop_content(first.error);
  if (first.total_size > largest) return drop_content(EFBIG);
  // A file that grows, or misstates its size, is taken as far as it was read.
  total_size_ = first.bytes.size() < kHostPieceSize ? first.bytes.size() : first.total_size;
  if (is_regular()) {
    facts_ = std::move(facts);
    all_stored += total_size_;
    on_own_account([&] {
      stored_ = store().create_unnamed({.mode = S_IFREG}, {});
      store().hold(stored_);
    });
  }
  identity_ = first.identity;
  asked_ = kHostPieceSize;
  awaited_ = {0};
  add_piece(0, first, false);
}

bool HostNode::add_piece(uint64_t offset, const Piece& piece, bool may_have_grown) {
  if (!awaited_.contains(offset)) return true;
  const uint64_t expected = std::min(kHostPieceSize, total_size_ - offset);
  const bool has_grown =
      may_have_grown && is_regular() && piece.file == facts_.file && piece.total_size > total_size_;
  if (piece.error != 0 || (piece.identity != identity_ && !has_grown)) return false;
  if (offset > 0 && piece.bytes.size() < expected) return false;
  awaited_.erase(offset);
  if (is_regular()) {
    const ByteView bytes = ByteView(piece.bytes).first(offset > 0 ? expected : piece.bytes.size());
    on_own_account([&] { store().write(stored_, offset, bytes, {}); });
  } else {
    encoded_listing_.resize(std::max(encoded_listing_.size(), offset + piece.bytes.size()));
    std::copy(piece.bytes.begin(), piece.bytes.end(), encoded_listing_.begin() + offset);
  }
  if (awaited_.empty() && asked_ >= total_size_) finish_content();
  return true;
}

void HostNode::finish_content() {
  complete_ = true;
  if (is_regular()) {
    facts_.size = store().attributes(stored_).size;
  } else {
    listing_ = decode<std::vector<HostName>>(std::exchange(encoded_listing_, {}));
  }
}

std::optional<uint64_t> HostNode::next_piece() {
  if (asked_ >= total_size_ || awaited_.size() >= kPiecesInFlight) return std::nullopt;
  awaited_.insert(asked_);
  return std::exchange(asked_, asked_ + kHostPieceSize);
}

void HostNode::drop_content(int error) {
  if (stored_ != 0) {
    all_stored -= total_size_;
    on_own_account([&] { store().release(std::exchange(stored_, 0)); });
  }
  identity_.reset();
  total_size_ = 0;
  awaited_.clear();
  complete_ = false;
  content_error_ = error;
  encoded_listing_ = {};
  listing_ = {};
}

void HostNode::restored() {
  enter();
  if (stored_ == 0) return;
  store().hold(stored_);
  all_stored += total_size_;
}

}  // namespace understudy::runtime::fs
