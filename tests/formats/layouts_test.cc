// A layout must stay as it is while its format has a version that has been released.
//
// Each release's listing is in layouts/. This build's is written to layouts.txt in the build folder
// of these tests, and is copied there at a release.
#include <gmock/gmock.h>

#include <fstream>

#include "base/files.h"
#include "link/gateway/protocol.h"
#include "link/transport/hello.h"
#include "log/disk/frame.h"
#include "replica/group/messages.h"
#include "runtime/channel/entry.h"
#include "runtime/channel/host_questions.h"
#include "runtime/channel/job_protocol.h"
#include "runtime/fs/host_cache.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/overlay.h"
#include "runtime/fs/volume_node.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/thread.h"
#include "runtime/net/options.h"
#include "tcp/messages.h"
#include "tests/formats/layout.h"
#include "volume/manifest.h"
#include "volume/scratch.h"
#include "volume/transfer_protocol.h"
#include "volume/ways.h"

namespace understudy {
namespace {

struct Format {
  uint32_t version = 0;
  std::map<std::string, std::string> layouts;
};

using Formats = std::map<std::string, Format>;

// As this build speaks it to a node of that version. Vote notes and transfers reach their link
// already encoded, in the latest.
Format link_format(uint32_t version) {
  using namespace runtime;
  return {version,
          {{"hello", layout_of<link::Hello>(version)},
           {"to-peer", layout_of<replica::PeerMessage>(version)},
           {"vote-note", layout_of<replica::VoteNote>()},
           {"to-replica", layout_of<link::ToReplica>(version)},
           {"to-gateway", layout_of<link::ToGateway>(version)},
           {"to-job", layout_of<ToJob>(version)},
           {"to-caller", layout_of<ToCaller>(version)},
           {"transfer-request", layout_of<volume::Request>()},
           {"transfer-answer", layout_of<volume::Answer>()}}};
}

// All that these contain is covered too.
Formats present_formats() {
  using namespace runtime;
  return {{"link", link_format(link::kProtocolVersion)},
          {"runtime",
           {kRuntimeVersion,
            {{"entry", layout_of<runtime::Entry>()},
             {"tcp-event", layout_of<tcp::Event>()},
             {"tcp-action", layout_of<tcp::Action>()},
             {"host-question", layout_of<HostQuestion>()},
             {"walk-answer", layout_of<WalkAnswer>()},
             {"piece-answer", layout_of<Piece>()},
             {"recheck-answer", layout_of<RecheckAnswer>()}}}},
          {"state",
           {kStateFormat,
            {{"checkpoint-note", layout_of<replica::CheckpointNote>()},
             {"log-note", layout_of<replica::StoredNote>()},
             {"process", layout_of<Process>()},
             {"thread", layout_of<Thread>()},
             {"address-space", layout_of<AddressSpace>()},
             {"region", layout_of<Region>()},
             {"host-cache", layout_of<fs::HostCache>()},
             {"host-node", layout_of<fs::HostNode>()},
             {"volume-node", layout_of<fs::VolumeNode>()},
             {"overlay", layout_of<fs::Overlay>()},
             {"mounts", layout_of<fs::Mounts>()},
             {"socket-options", layout_of<SocketOptions>()}}}},
          {"volume",
           {volume::kFormatVersion,
            {{"manifest", layout_of<volume::Manifest>()},
             {"attributes", layout_of<volume::FileSystem::Xattrs>()},
             {"ways", layout_of<volume::Ways>()},
             {"mirror", layout_of<volume::Mirror>()}}}},
          {"log",
           {log::kFormatVersion,
            {{"frame-header", layout_of<log::FrameHeader>()},
             {"record", layout_of<log::StoredRecord>()}}}}};
}

// A line has the format, its version, a name and a layout.
void write_listing(const Formats& formats, const Path& file) {
  std::ofstream out(file);
  for (const auto& [format, content] : formats) {
    for (const auto& [name, layout] : content.layouts) {
      out << fmt::format("{} {} {} {}\n", format, content.version, name, layout);
    }
  }
}

Formats read_listing(const Path& file) {
  Formats formats;
  std::ifstream in(file);
  for (std::string format, name; in >> format >> formats[format].version >> name >> std::ws;) {
    std::getline(in, formats[format].layouts[name]);
  }
  return formats;
}

// Those of `released` that `present` lacks or has changed, without a higher version.
std::vector<std::string> find_breaks(const Formats& released, Formats present) {
  std::vector<std::string> breaks;
  for (const auto& [format, old] : released) {
    Format& now = present[format];
    for (const auto& [name, layout] : old.layouts) {
      if (now.version > old.version || (now.version == old.version && now.layouts[name] == layout))
        continue;
      breaks.push_back(fmt::format("{} {}", format, name));
    }
  }
  return breaks;
}

TEST(Layouts, ThoseOfReleasedVersionsAreUnchanged) {
  const Path listing = Path(STATES) / "layouts.txt";
  write_listing(present_formats(), listing);
  size_t releases = 0;
  for (const Path& release : std::filesystem::directory_iterator(LAYOUTS)) {
    const Formats released = read_listing(release);
    EXPECT_THAT(released, testing::SizeIs(testing::Ge(5))) << release;
    EXPECT_THAT(find_breaks(released, read_listing(listing)), testing::IsEmpty())
        << "Raise the version of each of these formats. To see the changes: diff " << release << " "
        << listing;
    if (const Format& old = released.at("link"); old.version >= link::kOldestProtocolVersion) {
      EXPECT_THAT(find_breaks({{"link", old}}, {{"link", link_format(old.version)}}),
                  testing::IsEmpty())
          << "Links still speak the protocol of " << release << ". Make each new member a Since.";
    }
    ++releases;
  }
  EXPECT_GT(releases, 0);
}

TEST(Layouts, TodaysWouldBreakRelease04UnderItsVersions) {
  const Formats released = read_listing(Path(LAYOUTS) / "0.4.0.txt");
  Formats unraised = present_formats();
  for (const auto& [format, old] : released) unraised.at(format).version = old.version;
  EXPECT_THAT(find_breaks(released, unraised),
              testing::IsSupersetOf({"link to-peer", "state log-note", "state overlay"}));
}

TEST(Layouts, FollowTheCodec) {
  struct Listed {
    int16_t number;
    std::optional<Duration> time;
    std::map<std::string, std::array<bool, 2>> map;
    std::variant<Position, FileTime> choice;
  };
  EXPECT_EQ(layout_of<Listed>(), "{i16 ns? [{bytes u1*2}] ({u64 u64} | {i64 u32})}");
}

TEST(Layouts, HaveOnlyTheMembersOfTheirVersion) {
  struct Grown {
    uint8_t first;
    Since<6, std::string> later;
  };
  using Nested = std::vector<std::variant<bool, std::optional<Grown>>>;
  EXPECT_EQ(layout_of<Nested>(5), "[(u1 | {u8}?)]");
  EXPECT_EQ(layout_of<Nested>(6), "[(u1 | {u8 bytes}?)]");
}

}  // namespace
}  // namespace understudy
