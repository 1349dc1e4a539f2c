// The servers' settings for a member of a namespace.
#include <fmt/format.h>
#include <fmt/ranges.h>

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

}  // namespace

std::string settings_of(const Description& description, const Member& member) {
  const std::string identity = description.realm.empty()
                                   ? "server role = standalone server"
                                   : fmt::format(kDomainMember, description.realm,
                                                 fmt::arg("workgroup", description.workgroup));
  return fmt::format(fmt::runtime(description.protocol == Protocol::kSmb ? kSamba : kGanesha),
                     fmt::arg("state", member.state), fmt::arg("files", member.files),
                     fmt::arg("share", description.share), fmt::arg("identity", identity),
                     fmt::arg("clients", fmt::format("{}", fmt::join(description.clients, ", "))),
                     fmt::arg("server_settings", description.server_settings),
                     fmt::arg("share_settings", description.share_settings));
}

std::string name_of_settings(Protocol protocol) {
  return protocol == Protocol::kSmb ? "smb.conf" : "ganesha.conf";
}

std::vector<std::string> group_settings_of(const Description& description, const Member& member) {
  const std::string file = member.state + "/" + name_of_settings(description.protocol);
  std::vector<std::string> lines{R"(user = "root")",
                                 fmt::format(R"(host_name = "{}")", member.group),
                                 fmt::format(R"(data = ["{}", "{}"])", member.files, member.state)};
  if (description.protocol == Protocol::kNfs) {
    lines.emplace_back("ports = [2049]");
    lines.push_back(fmt::format(
        R"(command = ["/usr/bin/ganesha.nfsd", "-F", "-L", "STDOUT", "-p", "/run/ganesha.pid", "-f", "{}"])",
        file));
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
