// A file of /proc, /sys or /dev. All are made up from replicated state; none shows the host.
#pragma once

#include "runtime/fs/made_up_table.h"
#include "runtime/fs/node.h"

namespace understudy::runtime::fs {

class MadeUpNode : public Saved<MadeUpNode, Node> {
 public:
  static constexpr std::string_view kKind = "made-up node";

  MadeUpNode() = default;
  MadeUpNode(const MadeUpFile& row, std::string path, Subject subject);

  // A file whose path has no number in it.
  static Ref<Node> at(std::string_view path);

  NodeKey key() const override { return {Device::kMadeUp, inode_for_path(path_)}; }
  Attributes attributes() const override;
  std::string path() const override { return path_; }
  Ref<Node> child(Thread& thread, std::string_view name, const Ahead& ahead) override;
  Ref<Node> parent(Thread& thread) override;
  std::vector<DirectoryEntry> entries(Thread& thread) override;
  std::string target(Thread& thread) override { return text(thread); }
  Ref<Node> direct_target(Thread& thread) override;
  Ref<File> open(Thread& thread, int flags) override;

  std::string text(Thread& thread) const;

  void fields(auto& archive) { archive(pattern_, path_, subject_); }
  void restored() override { row_ = find_made_up(pattern_); }

 private:
  Process& process_for(const Thread& thread) const;

  const MadeUpFile* row_ = nullptr;
  std::string pattern_;
  std::string path_;
  Subject subject_;
};

// Of a process or a descriptor, as /proc spells it.
std::optional<int32_t> parse_number(std::string_view name);

}  // namespace understudy::runtime::fs
