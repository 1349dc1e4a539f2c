#include "runtime/fs/open_file.h"

#include <algorithm>

#include "runtime/fs/closures.h"
#include "runtime/fs/host_node.h"
#include "runtime/fs/volume_node.h"
#include "runtime/fs/watches.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/io/pipe.h"
#include "runtime/kernel/descriptors.h"

namespace understudy::runtime::fs {
namespace {

class DescriptorNode : public Saved<DescriptorNode, Node> {
 public:
  static constexpr std::string_view kKind = "descriptor node";

  DescriptorNode() = default;
  explicit DescriptorNode(File& file) : Saved(file.status().st_mode), file_(&file) {}

  NodeKey key() const override {
    const struct stat status = file_->status();
    return {static_cast<Device>(status.st_dev), status.st_ino};
  }

  Attributes attributes() const override {
    const struct stat status = file_->status();
    return {.mode = status.st_mode, .uid = status.st_uid, .gid = status.st_gid, .links = 1};
  }

  std::string path() const override { return file_->link_text(); }
  StreamOwnership* stream_ownership() const override { return file_->stream_ownership(); }

  // A pipe can be opened again through /proc/self/fd, in the direction that it already has.
  Ref<File> open(Thread&, int flags) override {
    if (type() != S_IFIFO || (flags & O_ACCMODE) != (file_->flags() & O_ACCMODE)) fail(ENXIO);
    return open_pipe_again(*file_, flags);
  }

  void fields(auto& archive) { archive(file_); }

 private:
  Ref<File> file_;
};

// A file that is open and not the volume's. It may have several nodes, since each look in /proc
// makes one, and so does each look at the host once the cache has been emptied.
struct OutsideFile {
  std::set<Weak<OpenFile>> openings;
  Locks locks;
  Ref<Node> copy;  // In the volume. It has the locks instead.
};

auto& outside_files = *new std::map<uint64_t, OutsideFile>;  // By inode.

bool is_outside(const Node& node) {
  return node.key().device != Device::kVolume;
}

std::vector<OpenFile*> openings_of(const HostNode& original) {
  std::vector<OpenFile*> openings;
  const auto file = outside_files.find(original.key().inode);
  if (file == outside_files.end()) return openings;
  for (const Weak<OpenFile>& opening : file->second.openings) {
    const auto* node = dynamic_cast<const HostNode*>(&opening.get()->node());
    if (node && node->is_same_file(original)) openings.push_back(opening.get());
  }
  return openings;
}

}  // namespace

OpenFile::OpenFile(Ref<Node> node, int flags) : File(flags), node_(std::move(node)) {
  if (is_outside(*node_)) outside_files[node_->key().inode].openings.emplace(*this);
  if (VolumeNode* own = VolumeNode::from(*node_)) own->opened(id());
  if (!(flags & O_PATH)) announce(*node_, IN_OPEN);
}

OpenFile::~OpenFile() {
  if (!node_) return;
  OpenFile::locks().file_closed(id());
  if (!(flags() & O_PATH)) {
    or_fail([this] { announce(named_node(), may_write() ? IN_CLOSE_WRITE : IN_CLOSE_NOWRITE); });
  }
  if (VolumeNode* own = VolumeNode::from(*node_)) own->closed(id());
  if (!is_outside(*node_)) return;
  const auto file = outside_files.find(node_->key().inode);
  file->second.openings.erase(Weak(*this));
  if (file->second.openings.empty()) outside_files.erase(file);
}

Node& OpenFile::named_node() const {
  if (VolumeNode* own = VolumeNode::from(*node_)) own->use_name_of(id());
  return *node_;
}

Locks& OpenFile::locks() {
  if (!is_outside(*node_)) return node_->locks();
  OutsideFile& file = outside_files.at(node_->key().inode);
  return file.copy ? file.copy->locks() : file.locks;
}

Result OpenFile::lock_error() {
  return closure_error(*node_);
}

void OpenFile::share_locks(const HostNode& original, const Ref<Node>& copy) {
  const auto file = outside_files.find(original.key().inode);
  if (file == outside_files.end() || file->second.copy) return;
  copy->locks() = std::exchange(file->second.locks, {});
  file->second.copy = copy;
}

void OpenFile::move_to_copy(const HostNode& original, const Ref<Node>& copy) {
  const auto file = outside_files.find(original.key().inode);
  if (file == outside_files.end() || file->second.copy != copy) return;
  for (OpenFile* opening : openings_of(original)) {
    opening->node_ = copy;
    file->second.openings.erase(Weak(*opening));
  }
  if (file->second.openings.empty()) outside_files.erase(file);
}

std::set<Mapping*> OpenFile::mappings_of(const HostNode& original) {
  std::set<Mapping*> mappings{original.mapping()};
  for (const OpenFile* opening : openings_of(original)) mappings.insert(opening->node_->mapping());
  mappings.erase(nullptr);
  return mappings;
}

void OpenFile::save_outside_files(Writer& writer) {
  writer(outside_files);
}

void OpenFile::load_outside_files(Reader& reader) {
  reader(outside_files);
}

void OpenFile::descriptor_closed(Pid pid) {
  if (!(flags() & O_PATH)) locks().descriptor_closed(pid);
}

Result OpenFile::seek(Thread&, int64_t offset, int whence) {
  if (whence < SEEK_SET || whence > SEEK_END) return -EINVAL;
  const int64_t base = whence == SEEK_SET   ? 0
                       : whence == SEEK_CUR ? position_
                                            : node_->attributes().size;
  int64_t target = 0;
  if (__builtin_add_overflow(base, offset, &target) || target < 0) return -EINVAL;
  position_ = target;
  return target;
}

Result OpenFile::fcntl(Thread& thread, int command, uint64_t argument) {
  if (command == F_GETLEASE) return F_UNLCK;
  if (command == F_SETLEASE) return unsupported(EINVAL, "file leases");
  if (command == F_ADD_SEALS) return unsupported(EINVAL, "file seals");
  return File::fcntl(thread, command, argument);
}

std::string OpenFile::link_text() const {
  const VolumeNode* own = VolumeNode::from(*node_);
  const std::string path = own ? own->path_of(id()) : node_->path();
  return node_->attributes().links == 0 ? path + " (deleted)" : path;
}

void OpenFile::save(Writer& writer) const {
  File::save(writer);
  writer(node_, position_);
}

void OpenFile::load(Reader& reader) {
  File::load(reader);
  reader(node_, position_);
}

OpenFile& open_file_at(Thread& thread, int descriptor, int otherwise) {
  File* file = find_file(thread, descriptor);
  auto* open_file = dynamic_cast<OpenFile*>(file);
  if (!open_file) fail(file ? otherwise : EBADF);
  require_open(thread, open_file->named_node());
  return *open_file;
}

Ref<Node> node_of(File& file) {
  if (auto* open_file = dynamic_cast<OpenFile*>(&file)) return Ref<Node>(&open_file->named_node());
  const struct stat status = file.status();
  const bool is_named_pipe = status.st_dev == static_cast<dev_t>(Device::kVolume);
  if (is_named_pipe) return VolumeNode::of(status.st_ino, false);
  return make<DescriptorNode>(file);
}

}  // namespace understudy::runtime::fs
