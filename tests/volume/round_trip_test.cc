// Whatever a volume holds comes back whole from an image. From a tree, each item comes back whole
// or is named, and none is more open than it was.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/posix_acl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include "base/codec.h"
#include "base/hash.h"
#include "base/report.h"
#include "tests/volume/support.h"
#include "volume/tree_copy.h"
#include "volume/ways.h"

namespace understudy::volume {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";
constexpr uid_t kNobody = 65534;

struct AclEntry {
  uint16_t tag = 0;
  uint16_t allowed = 0;
  uint32_t id = UINT32_MAX;
};

// Fits `mode`, and names `users` users from 1000 on, who may do `allowed`.
Bytes acl_of(uint32_t mode, uint32_t users, uint16_t allowed) {
  const auto bits = [&](int shift) { return static_cast<uint16_t>(mode >> shift & 7); };
  std::vector<AclEntry> entries = {{ACL_USER_OBJ, bits(6)}};
  for (uint32_t i = 0; i < users; ++i) entries.push_back({ACL_USER, allowed, 1000 + i});
  entries.insert(entries.end(), {{ACL_GROUP_OBJ, 0}, {ACL_MASK, bits(3)}, {ACL_OTHER, bits(0)}});
  Bytes value(4 + entries.size() * sizeof(AclEntry));
  value[0] = 2;
  std::memcpy(&value[4], entries.data(), value.size() - 4);
  return value;
}

struct Seen {
  Attributes attributes;  // Only what a backup keeps.
  FileSystem::Xattrs xattrs;
  uint64_t content = 0;
  std::set<std::string> names;

  bool operator==(const Seen&) const = default;
};

class Survey : public TreeCopy {
 public:
  static std::map<std::string, Seen> of(FileSystem& files) {
    Survey survey(files, {"/srv/share"}, OnDamage::kThrow, {});
    survey.run();
    std::map<std::string, Seen> by_name;
    for (const auto& [inode, seen] : survey.seen_) {
      for (const std::string& name : seen.names) by_name[name] = seen;
    }
    return by_name;
  }

 private:
  using TreeCopy::TreeCopy;

  bool enter(const Item& item) override { return item.is_above || copy_file(item); }
  void leave(const Item&) override {}

  bool copy_file(const Item& item) override {
    Seen& seen = seen_[item.inode];
    seen.names.insert(trail_.shown());
    const Attributes& all = item.attributes;
    seen.attributes = {all.mode, all.uid,    all.gid,      0,           all.size,
                       0,        all.device, all.accessed, all.modified};
    seen.xattrs = files_.xattrs(item.inode);
    seen.content = hash_of(bytes_of(files_.read_link(item.inode)));
    if (!S_ISREG(all.mode)) return true;
    // A target may keep holes more coarsely.
    read_content(item.inode, [&](uint64_t offset, ByteView piece) {
      for (size_t i = 0; i < piece.size(); ++i) seen.content += (offset + i + 1) * piece[i];
      return true;
    });
    return true;
  }

  std::map<Inode, Seen> seen_;
};

class AwkwardTree {
 public:
  AwkwardTree(FileSystem& files, Inode top, uint64_t seed)
      : files_(files), random_(seed), directories_{top} {
    for (int i = 0; i < 150; ++i) add();
    for (const Inode inode : directories_) dress(inode);
    for (const Inode inode : others_) dress(inode);
  }

 private:
  bool one_in(uint64_t count) { return random_() % count == 0; }
  template <class T>
  T any(const std::vector<T>& choices) {
    return choices[random_() % choices.size()];
  }

  Bytes noise(size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&] { return random_() % 255 + 1; });
    return bytes;
  }

  std::string name() {
    std::string name = any<std::string>({"a", "-rf ", "...", "\n", "\xff\xfe", "é", "*", "\\"});
    name += std::to_string(++names_);
    if (one_in(4)) name.resize(kLongestName, '_');
    return name;
  }

  void add() {
    Inode parent = one_in(2) ? directories_.back() : any(directories_);
    if (!others_.empty() && one_in(5)) {
      files_.link(any(others_), parent, name(), {});
      return;
    }
    for (int depth = one_in(75) ? 18 : 0; depth > 0; --depth) {
      parent = files_.create(parent, fmt::format("{:0255}", ++names_), {S_IFDIR}, {});
      directories_.push_back(parent);
    }
    const auto type = any<uint32_t>({S_IFREG, S_IFREG, S_IFREG, S_IFREG, S_IFDIR, S_IFDIR, S_IFLNK,
                                     S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK});
    const Bytes target = noise(any<size_t>({1, 59, 60, 1024, PATH_MAX - 1}));
    const uint64_t device = S_ISCHR(type) || S_ISBLK(type) ? makedev(4095, 1'048'575) : 0;
    const Inode inode = files_.create(
        parent, name(), {.mode = type, .device = device, .target = text_of(target)}, {});
    (S_ISDIR(type) ? directories_ : others_).push_back(inode);
    if (S_ISREG(type)) fill(inode);
  }

  void fill(Inode file) {
    const auto place = [&] {
      return one_in(8) ? any<uint64_t>({uint64_t{17} << 40, kLargestFile - 9000})
                       : random_() % kMiB;
    };
    for (uint64_t left = random_() % 3; left > 0; --left) {
      files_.write(file, one_in(2) ? 0 : place(), noise(random_() % 9000), {});
    }
    if (one_in(3)) files_.truncate(file, place(), {});
  }

  FileTime time() {
    if (one_in(12)) return timespec{any<int64_t>({INT64_MIN, -(int64_t{1} << 33), INT64_MAX}), 0};
    const auto seconds = any<int64_t>({-1, 0, 1'700'000'000, 10'000'000'000});
    return timespec{seconds, static_cast<int64_t>(random_() % 1'000'000'000)};
  }

  void dress(Inode inode) {
    const uint32_t type = files_.attributes(inode).mode & S_IFMT;
    // Only root could import what its owner may not read.
    const uint32_t mode =
        S_ISLNK(type) ? 0777 : (random_() & ALLPERMS) | (geteuid() == 0 ? 0 : 0500);
    const auto id = [&] { return one_in(3) ? any<uint32_t>({0, 7, 4'000'000'000}) : kNobody; };
    const auto maybe_set = [&](const std::string& name, const Bytes& value) {
      if (one_in(5)) std::ignore = files_.set_xattr(inode, name, value, 0, {});
    };
    const auto value = [&] { return noise(any<size_t>({0, 1, 10, 100, 3000, 8192, 64 * kKiB})); };
    const auto acl = [&] { return acl_of(mode, any<uint32_t>({1, 1, 2, 2000}), random_() % 8); };
    if (!S_ISLNK(type)) maybe_set(kAccessAcl, acl());
    if (S_ISDIR(type)) maybe_set(kDefaultAcl, acl());
    if (S_ISREG(type))
      maybe_set("security.capability",
                {1, 0, 0, 2, 0, 4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0});
    if (S_ISREG(type) || S_ISDIR(type)) {
      for (const std::string& name :
           {std::string("user.=\n\xff"), "user." + std::string(250, 'n')}) {
        maybe_set(name, value());
      }
    }
    if (one_in(2)) maybe_set(any<std::string>({"trusted.id", "security.NTACL"}), value());
    files_.change(inode, {mode, id(), id(), time(), time()}, {});
  }

  FileSystem& files_;
  std::mt19937_64 random_;
  std::vector<Inode> directories_;
  std::vector<Inode> others_;
  int names_ = 0;
};

// What a user who does not own it may do.
uint32_t rights(const Seen& seen, uint32_t user, const std::set<uint32_t>& groups) {
  const uint32_t mode = seen.attributes.mode;
  const bool in_group = groups.contains(seen.attributes.gid);
  const auto acl = seen.xattrs.find(kAccessAcl);
  if (acl == seen.xattrs.end()) return (in_group ? mode >> 3 : mode) & 7;
  AclEntry first_user;
  std::memcpy(&first_user, &acl->second[4 + sizeof first_user], sizeof first_user);
  if (user == first_user.id) return first_user.allowed & mode >> 3;
  return in_group ? 0 : mode & 7;
}

void expect_no_more_open(const Seen& before, const Seen& after) {
  const Attributes& was = before.attributes;
  const Attributes& is = after.attributes;
  for (const uint32_t user : {1000, 999}) {
    for (const std::set<uint32_t>& groups :
         std::vector<std::set<uint32_t>>{{}, {was.gid}, {is.gid}}) {
      EXPECT_EQ(rights(after, user, groups) & ~rights(before, user, groups), 0);
    }
  }
  EXPECT_FALSE((is.mode & S_ISUID) && is.uid != was.uid);
  EXPECT_FALSE((is.mode & S_ISGID) && is.gid != was.gid);
  if (before.xattrs.contains("security.NTACL") && !after.xattrs.contains("security.NTACL") &&
      !S_ISLNK(is.mode)) {
    EXPECT_EQ(is.mode & (S_IRWXG | S_IRWXO), 0);
  }
  for (const auto& [name, value] : after.xattrs) EXPECT_TRUE(before.xattrs.contains(name)) << name;
}

class RoundTrip : public testing::Test {
 protected:
  ~RoundTrip() override {
    if (fs::exists(target)) remove_tree(target);
  }

  Inode make(Inode parent, const std::string& name, uint32_t mode) {
    return files.create(parent, name, {.mode = mode, .uid = geteuid(), .gid = getegid()}, {});
  }

  Copied export_quietly(const std::string& path = "/srv/share") {
    testing::internal::CaptureStderr();
    Copied copied = export_tree(files, {path}, target);
    testing::internal::GetCapturedStderr();
    return copied;
  }

  FileSystem& restore() {
    create(folder / "restored", {{target / "srv/share", "/srv/share"}}, 1, {});
    return restored.emplace(folder / "restored").files();
  }

  TemporaryFolder folder;
  Path target = folder / "out";
  Replica replica{1};
  FileSystem& files = replica.volume->files();
  Inode share = make(make(kRootInode, "srv", S_IFDIR | 0755), "share", S_IFDIR | 0755);
  std::optional<CommittedFiles> restored;
};

class AwkwardTrees : public RoundTrip, public testing::WithParamInterface<uint64_t> {
 protected:
  AwkwardTrees() { const AwkwardTree tree(files, share, GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(Seeds, AwkwardTrees, testing::Range<uint64_t>(0, 12));

TEST_P(AwkwardTrees, AnImageHoldsEverything) {
  make(kRootInode, "elsewhere", S_IFREG);
  EXPECT_EQ(clone(files, {"/srv/share"}, folder / "image", 0, {}).losses, "");
  CommittedFiles image(folder / "image");
  EXPECT_TRUE(Survey::of(image.files()) == Survey::of(files));
  EXPECT_EQ(image.files().lookup(kRootInode, "elsewhere"), -ENOENT);
}

// The seed also chooses the file system, what the target hands down, and who exports.
TEST_P(AwkwardTrees, ATreeLosesOnlyWhatItNamesAndOpensNothing) {
  if (GetParam() % 2 == 1) target = "/dev/shm" / folder.path().filename();
  fs::create_directory(target);
  fs::permissions(folder.path(), fs::perms(0755));
  fs::permissions(target, fs::perms(02777));
  const Bytes handed_down = acl_of(0777, 1, 7);
  ::setxattr(target.c_str(), kDefaultAcl, handed_down.data(), handed_down.size(), 0);
  ASSERT_EQ(record_ways(files, {{"/srv", {S_IFDIR | 0755}}}), 0);
  const bool as_nobody = geteuid() == 0 && GetParam() % 3 == 0;
  ASSERT_TRUE(!as_nobody || (::setegid(kNobody) == 0 && ::seteuid(kNobody) == 0));
  const std::string losses = "\n" + export_quietly().losses;
  ASSERT_TRUE(!as_nobody || (::seteuid(0) == 0 && ::setegid(0) == 0));
  ::prctl(PR_SET_DUMPABLE, 1);

  EXPECT_EQ(::getxattr((target / "srv").c_str(), kDefaultAcl, nullptr, 0), -1);
  EXPECT_EQ(fs::status(target / "srv").permissions(), fs::perms(0755));
  const auto before = Survey::of(files);
  const auto after = Survey::of(restore());
  size_t whole = 0;
  for (const auto& [path, was] : before) {
    SCOPED_TRACE(printable(path.substr(path.rfind('/'))));
    const auto is = after.find(path);
    const bool is_named = std::ranges::any_of(was.names, [&](const std::string& name) {
      return losses.find("\n" + printable(name) + " ") != std::string::npos;
    });
    EXPECT_EQ(is_named, is == after.end() || is->second != was);
    if (is != after.end()) expect_no_more_open(was, is->second);
    whole += is_named ? 0 : 1;
  }
  EXPECT_LE(after.size(), before.size());
  if (geteuid() == 0) {
    EXPECT_GT(whole, before.size() / (as_nobody ? 6 : 2));
  }
}

TEST_F(RoundTrip, ADeepTreeTakesFewDescriptorsAndNoStack) {
  constexpr int kDepth = 8000;
  const Inode file = make(share, "file", S_IFREG | 0644);
  Inode deepest = share;
  for (int i = 0; i < kDepth; ++i) deepest = make(deepest, "d", S_IFDIR | 0555);
  for (const char* name : {"first", "second"}) files.link(file, deepest, name, {});
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit few{64, limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &few);
  EXPECT_EQ(export_quietly().losses, "");
  FileSystem& back = restore();
  ::setrlimit(RLIMIT_NOFILE, &limit);

  int64_t found = back.lookup(back.lookup(kRootInode, "srv"), "share");
  const int64_t top_name = back.lookup(found, "file");
  for (int i = 0; i < kDepth && found > 0; ++i) found = back.lookup(found, "d");
  ASSERT_GT(found, 0);
  EXPECT_EQ(back.lookup(found, "second"), top_name);
  EXPECT_EQ(back.attributes(top_name).links, 3);
}

TEST_F(RoundTrip, NamesBeyondTheTargetsCountOfLinksGoToACopy) {
  constexpr uint64_t kNames = 65'010;
  const Inode file = make(share, "0", S_IFREG | 0644);
  files.write(file, 0, bytes_of("content"), {});
  for (uint64_t i = 1; i < kNames; ++i) files.link(file, share, std::to_string(i), {});
  const Copied copied = export_quietly();
  std::map<uint64_t, uint64_t> names_by_links;
  for (const auto& entry : fs::directory_iterator(target / "srv/share")) {
    ASSERT_EQ(entry.file_size(), 7);
    ++names_by_links[entry.hard_link_count()];
  }
  if (names_by_links.contains(kNames)) {
    EXPECT_EQ(copied.losses, "");
    return;
  }
  EXPECT_THAT(names_by_links, testing::ElementsAre(std::pair(10, 10), std::pair(65'000, 65'000)));
  EXPECT_THAT(copied.losses, HasSubstr("is a copy (Too many links)"));
}

TEST_F(RoundTrip, MoreAttributesThanLinuxCanListDoNotSpoilTheRestore) {
  target = "/dev/shm" / folder.path().filename();
  const Inode file = make(share, "file", S_IFREG | 0644);
  for (int i = 0; i < 300; ++i)
    std::ignore = files.set_xattr(file, fmt::format("user.{:0250}", i), {}, 0, {});
  EXPECT_EQ(export_quietly().refused, 1);
  EXPECT_TRUE(Survey::of(restore()).contains("/srv/share/file"));
}

TEST_F(RoundTrip, AFolderAboveThePathStaysClosed) {
  make(make(share, "private", S_IFDIR | 0700), "note", S_IFREG | 0644);
  make(share, "other", S_IFREG | 0644);
  EXPECT_EQ(export_quietly("/srv/share/private/note").files, 1);
  EXPECT_EQ(fs::status(target / "srv/share/private").permissions(), fs::perms::owner_all);
  EXPECT_FALSE(fs::exists(target / "srv/share/other"));
}

}  // namespace
}  // namespace understudy::volume
