// A layout must stay as it is while its format has a version that has been released.
//
// Each release's listing is in layouts/. This build's is written to layouts.txt in the build folder
// of these tests, and record-release copies it there.
#include <gmock/gmock.h>

#include <fstream>

#include "base/files.h"
#include "gateway/standing.h"
#include "link/gateway/protocol.h"
#include "link/transport/hello.h"
#include "log/disk/frame.h"
#include "replica/group/messages.h"
#include "runtime/channel/channel.h"
#include "runtime/channel/entry.h"
#include "runtime/channel/host_questions.h"
#include "runtime/channel/job_protocol.h"
#include "runtime/checkpoint/carry.h"
#include "tcp/messages.h"
#include "tcp/record.h"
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

// Readers of these skip what follows the members that they know.
bool may_grow_at_end(const std::string& name) {
  return name.ends_with("-note") || name.starts_with("transfer-");
}

template <class... Choices>
void add_each(Format& format, std::string_view name, std::type_identity<std::variant<Choices...>>) {
  size_t index = 0;
  (format.layouts.emplace(fmt::format("{}-{}", name, index++), layout_of<Choices>()), ...);
}

// As this build speaks it to a node of that version.
Format link_format(uint32_t version) {
  using namespace runtime;
  Format format{version,
                {{"hello", layout_of<link::Hello>(version)},
                 {"to-peer", layout_of<replica::PeerMessage>(version)},
                 {"vote-note", layout_of<replica::VoteNote>()},
                 {"to-replica", layout_of<link::ToReplica>(version)},
                 {"to-gateway", layout_of<link::ToGateway>(version)},
                 {"gateway-word", layout_of<gateway::Word>(version)},
                 {"to-job", layout_of<ToJob>(version)},
                 {"to-caller", layout_of<ToCaller>(version)}}};
  add_each(format, "transfer-request", std::type_identity<volume::Request>());
  add_each(format, "transfer-answer", std::type_identity<volume::Answer>());
  return format;
}

std::string layout_of_shared_memory() {
  using namespace runtime;
  const Vitals vitals;
  const auto offset_of = [&](const auto& member) {
    return reinterpret_cast<const char*>(&member) - reinterpret_cast<const char*>(&vitals);
  };
  return fmt::format("{} {} {} {} {}", sizeof(Conduit), sizeof(ServerUse), offset_of(vitals.moment),
                     offset_of(vitals.use), offset_of(vitals.abandon_after));
}

// As this build's replica speaks it to a runtime of that version.
Format runtime_format(uint32_t version) {
  using namespace runtime;
  return {version,
          {{"entry", layout_of<runtime::Entry>(version)},
           {"command", layout_of<Command>(version)},
           {"outcome", layout_of<Outcome>(version)},
           {"shared-memory", layout_of_shared_memory()},
           {"tcp-event", layout_of<tcp::Event>(version)},
           {"tcp-action", layout_of<tcp::Action>(version)},
           {"tcp-commons", layout_of<tcp::Commons>(version)},
           {"tcp-record", layout_of<tcp::Record>(version)},
           {"host-question", layout_of<HostQuestion>(version)},
           {"walk-answer", layout_of<WalkAnswer>(version)},
           {"piece-answer", layout_of<Piece>(version)},
           {"recheck-answer", layout_of<RecheckAnswer>(version)},
           {"host-name", layout_of<HostName>()},
           {"carry", layout_of<Carry>(version)}}};
}

// All that these contain is covered too. A runtime's own state is not: no other program reads it.
Formats present_formats() {
  using namespace runtime;
  return {{"link", link_format(link::kProtocolVersion)},
          {"runtime", runtime_format(kRuntimeVersion)},
          {"state",
           {kStateFormat,
            {{"checkpoint-note", layout_of<replica::CheckpointNote>()},
             {"log-note", layout_of<replica::StoredNote>()}}}},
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
      const std::string& today = now.layouts[name];
      const bool has_grown =
          may_grow_at_end(name) && today.starts_with(layout.substr(0, layout.size() - 1) + " ");
      if (now.version > old.version ||
          (now.version == old.version && (today == layout || has_grown)))
        continue;
      breaks.push_back(fmt::format("{} {}", format, name));
    }
  }
  return breaks;
}

// A higher version is no excuse here.
Formats as_spoken_to(const Formats& release) {
  Formats spoken = present_formats();
  spoken["link"] = link_format(release.at("link").version);
  spoken["runtime"] = runtime_format(release.at("runtime").version);
  for (const auto& [format, old] : release) spoken.at(format).version = old.version;
  return spoken;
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
    if (released.at("link").version >= link::kOldestProtocolVersion) {
      EXPECT_THAT(find_breaks(released, as_spoken_to(released)), testing::IsEmpty())
          << "Nodes must roll from " << release << ": see tests/formats/README.md.";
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
              testing::IsSupersetOf({"link to-peer", "log record", "runtime entry"}));
}

TEST(Layouts, OnlyNotesAndTransfersMayGrowUnderOneVersion) {
  const auto all = [](const std::string& layout) {
    return Formats{{"link", {5, {{"hello", layout}, {"vote-note", layout}}}}};
  };
  EXPECT_THAT(find_breaks(all("{u8}"), all("{u8 bytes}")), testing::ElementsAre("link hello"));
  EXPECT_THAT(find_breaks(all("{u8}"), all("{bytes u8}")), testing::SizeIs(2));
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
