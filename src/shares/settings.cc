// The servers' settings for a member of a namespace.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>

#include "base/error.h"
#include "shares/description.h"

namespace understudy::shares {
namespace {

// Access lists and streams lie in files' attributes, so that they move with the files.
constexpr std::string_view kSamba =
    R"(# Written by `understudy namespace`. Edit the namespace's file instead.
[global]
smb ports = 445
logging = file
load printers = no
disable spoolss = yes
aio read size = 0
aio write size = 0
state directory = {state}
private dir = {state}/private
cache directory = {state}/cache
{identity}
{server_settings}
[{share}]
path = {files}
read only = no
msdfs root = yes
vfs objects = acl_xattr streams_xattr
{share_settings}
)";

// `rid` computes a user's number from the domain's, so all groups agree without sharing anything.
constexpr std::string_view kDomainMember = R"(security = ads
realm = {}
workgroup = {workgroup}
idmap config * : backend = tdb
idmap config * : range = 90000-99999
idmap config {workgroup} : backend = rid
idmap config {workgroup} : range = 100000-99999999)";

// Links and folders change places behind Ganesha's back, so it must cache no attributes.
constexpr std::string_view kGanesha =
    R"(# Written by `understudy namespace`. Edit the namespace's file instead.
NFS_CORE_PARAM {{ Protocols = 4; Enable_NLM = false; Enable_RQUOTA = false; RPC_Max_Connections = 10000; }}
NFSV4 {{ RecoveryRoot = {state}; Only_Numeric_Owners = true; }}
{server_settings}
EXPORT {{
  Export_Id = 1; Path = {files}; Pseudo = /{share}; SecType = sys; FSAL {{ Name = VFS; }}
  Attr_Expiration_Time = 0;
  CLIENT {{ Clients = {clients}; Access_Type = RW; }}
  {share_settings}
}}
)";

// The modules that keep access lists and streams, and those that do so outside the files.
constexpr std::array<std::pair<std::string_view, std::string_view>, 2> kKeepers{
    {{"acl_xattr", "acl_tdb"}, {"streams_xattr", "streams_depot"}}};

// One of Samba's settings, with the lines that continue it.
struct Line {
  std::string text;
  std::string key;  // As Samba compares it. Empty once another section has begun.
  std::vector<std::string> words;

  bool names_modules() const { return key == "vfsobjects" || key == "vfsobject"; }
  bool has(std::string_view word) const { return std::ranges::count(words, word) > 0; }
};

std::vector<Line> lines_in(const std::string& settings) {
  std::vector<std::string> texts;
  boost::split(texts, settings, boost::is_any_of("\n"));
  std::vector<Line> lines;
  for (const std::string& text : texts) {
    const bool goes_on = !lines.empty() && boost::trim_copy(lines.back().text).ends_with('\\');
    goes_on ? lines.back().text += "\n" + text : lines.emplace_back().text = text;
  }
  for (Line& line : lines) {
    if (boost::trim_copy(line.text).starts_with('[')) break;
    const size_t sign = line.text.find('=');
    if (sign == std::string::npos) continue;
    line.key = boost::to_lower_copy(line.text.substr(0, sign));
    std::erase_if(line.key, boost::is_space());
    boost::split(line.words, line.text.substr(sign + 1), boost::is_any_of(" \t\r\n\\,;\""));
  }
  return lines;
}

void refuse_any_of(std::initializer_list<std::string_view> keys, const std::string& settings) {
  for (const Line& line : lines_in(settings)) {
    if (std::ranges::count(keys, line.key) == 0) continue;
    throw Error(
        R"(the namespace sets that itself, from "files" and "state": take "{}" out of its file)",
        boost::trim_copy(line.text));
  }
}

// A later list of modules replaces ours, so it gets those that it lacks.
std::string with_keepers(const std::string& settings) {
  std::vector<std::string> texts;
  for (const Line& line : lines_in(settings)) {
    std::string& text = texts.emplace_back(line.text);
    for (const auto& [own, other] : kKeepers) {
      if (line.names_modules() && !line.has(own) && !line.has(other))
        text = fmt::format("{} {}", boost::trim_right_copy(text), own);
    }
  }
  return boost::join(texts, "\n");
}

}  // namespace

std::string module_that_cannot_move(const Description& description) {
  for (const Line& line : lines_in(description.share_settings)) {
    for (const std::string_view module : {"acl_tdb", "streams_depot", "xattr_tdb"}) {
      if (line.names_modules() && line.has(module)) return std::string(module);
    }
  }
  return "";
}

std::string settings_of(const Description& description, const Member& member) {
  const auto for_member = [&](const std::string& settings) {
    return boost::replace_all_copy(settings, "{group}", member.group);
  };
  const std::string for_server = for_member(description.server_settings);
  std::string for_share = for_member(description.share_settings);
  if (description.protocol == Protocol::kSmb) {
    refuse_any_of({"privatedir", "privatedirectory", "statedirectory"}, for_server);
    refuse_any_of({"path", "directory", "msdfsroot"}, for_share);
    for_share = with_keepers(for_share);
  }
  const std::string identity = description.realm.empty()
                                   ? "server role = standalone server"
                                   : fmt::format(kDomainMember, description.realm,
                                                 fmt::arg("workgroup", description.workgroup));
  return fmt::format(fmt::runtime(description.protocol == Protocol::kSmb ? kSamba : kGanesha),
                     fmt::arg("state", member.state), fmt::arg("files", member.files),
                     fmt::arg("share", description.share), fmt::arg("identity", identity),
                     fmt::arg("clients", fmt::format("{}", fmt::join(description.clients, ", "))),
                     fmt::arg("server_settings", for_server),
                     fmt::arg("share_settings", for_share));
}

std::string name_of_settings(Protocol protocol) {
  return protocol == Protocol::kSmb ? "smb.conf" : "ganesha.conf";
}

std::vector<std::string> group_settings_of(const Description& description, const Member& member) {
  const std::string file = member.state + "/" + name_of_settings(description.protocol);
  std::vector<std::string> lines{R"(user = "root")",
                                 fmt::format(R"(data = ["{}", "{}"])", member.files, member.state)};
  if (description.protocol == Protocol::kNfs) {
    lines.emplace_back("ports = [2049]");
    lines.push_back(fmt::format(
        R"(command = ["/usr/bin/ganesha.nfsd", "-F", "-L", "STDOUT", "-p", "{}", "-f", "{}"])",
        kGaneshasPidFile, file));
    return lines;
  }
  lines.emplace_back("ports = [445]");
  // Samba's tools go by it too, under `understudy exec`.
  lines.push_back(fmt::format(R"(environment = ["SMB_CONF_PATH={}"])", file));
  lines.emplace_back(R"(command = ["/usr/sbin/smbd", "--foreground", "--no-process-group"])");
  if (!description.realm.empty())
    lines.emplace_back(
        R"(daemons = [["/usr/sbin/winbindd", "--foreground", "--no-process-group"]])");
  return lines;
}

}  // namespace understudy::shares
