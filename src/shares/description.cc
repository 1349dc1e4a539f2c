#include "shares/description.h"

#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <locale>
#include <map>

#include "base/paths.h"
#include "config/setting.h"
#include "config/suggest.h"

namespace understudy::shares {
namespace {

using config::Setting;

// Samba cuts a host's name to this, and so two groups could get one account in the domain.
constexpr size_t kLongestNetbiosName = 15;

// It is written into the servers' settings, and into scripts, as it is.
std::string plain(const Setting& setting, const std::string& text, std::string_view also) {
  const auto is_plain = [&](unsigned char letter) {
    return (letter < 0x80 && std::isalnum(letter)) || also.find(letter) != std::string_view::npos;
  };
  if (text.empty() || !std::ranges::all_of(text, is_plain))
    setting.fail(R"("{}" may have only letters, digits and any of "{}")", setting.key(), also);
  return text;
}

Protocol read_protocol(const Setting& setting) {
  const std::string name = boost::to_lower_copy(setting.text());
  if (name != "smb" && name != "nfs") setting.fail(R"(write protocol = "smb" or "nfs")");
  return name == "smb" ? Protocol::kSmb : Protocol::kNfs;
}

class Parser {
 public:
  Description parse(const Setting& root) {
    root.allow_only({"protocol", "share", "files", "state", "accounts", "realm", "workgroup",
                     "clients", "server_settings", "share_settings", "group"});
    all_.protocol = read_protocol(root.require("protocol", R"(protocol = "smb")"));
    all_.share = root.require("share", R"(share = "office")").name();
    if (const auto value = root.find("server_settings")) all_.server_settings = value->text();
    if (const auto value = root.find("share_settings")) all_.share_settings = value->text();
    all_.protocol == Protocol::kSmb ? read_accounts(root) : read_clients(root);
    const Setting groups = root.require("group", "a [[group]] with a name and an address");
    for (const Setting& table : groups.list()) all_.members.push_back(read_member(root, table));
    if (all_.members.empty()) groups.fail("there must be at least one [[group]]");
    std::ranges::sort(all_.members, {}, &Member::group);
    if (!all_.accounts.empty() &&
        std::ranges::count(all_.members, all_.accounts, &Member::group) == 0)
      root.require("accounts", "").fail(R"(there is no [[group]] "{}")", all_.accounts);
    return std::move(all_);
  }

 private:
  static void refuse(const Setting& root, const char* key, std::string_view why) {
    if (const auto value = root.find(key)) value->fail(R"("{}" is not for {})", key, why);
  }

  void claim(const Setting& setting, const std::string& what) {
    const auto [first, is_new] = claims_.emplace(what, setting.line());
    if (!is_new) setting.fail("{} is already on line {}", what, first->second);
  }

  void read_accounts(const Setting& root) {
    refuse(root, "clients", "SMB");
    const std::optional<Setting> realm = root.find("realm");
    if (!realm) {
      refuse(root, "workgroup", R"(servers without a "realm")");
      all_.accounts =
          root.require("accounts", R"(accounts = "GROUP", or else a domain's "realm")").name();
      return;
    }
    refuse(root, "accounts", "members of a domain, which has the accounts");
    all_.realm = boost::to_upper_copy(realm->name());
    all_.workgroup =
        root.require("workgroup", "the domain's short name, as workgroup = \"EXAMPLE\"").name();
  }

  void read_clients(const Setting& root) {
    for (const char* key : {"accounts", "realm", "workgroup"}) refuse(root, key, "NFS");
    const Setting clients = root.require("clients", R"(clients = ["192.0.2.0/24"])");
    for (const Setting& each : clients.one_or_more())
      all_.clients.push_back(plain(each, each.text(), ".:/*-_@"));
    if (all_.clients.empty()) clients.fail(R"("clients" is empty, so nobody could mount it)");
  }

  static std::string read_folder(const Setting& root, const Setting& table,
                                 const std::string& group, const char* key) {
    const std::optional<Setting> given = table.find(key) ? table.find(key) : root.find(key);
    if (!given) return fmt::format("/srv/{}/{}", group, key);
    return plain(*given, given->for_group(group).path(), "/._-");
  }

  Member read_member(const Setting& root, const Setting& table) {
    table.allow_only({"name", "address", "host", "files", "state", "folders"});
    const Setting name = table.require("name", R"(name = "...")");
    Member member{.group = name.name()};
    claim(name, fmt::format(R"(the group "{}")", member.group));
    if (!all_.realm.empty() && member.group.size() > kLongestNetbiosName)
      name.fail("in a domain, a group's name can have {} characters", kLongestNetbiosName);
    if (const auto value = table.find("address")) member.address = value->address().text();
    if (const auto value = table.find("host")) {
      member.host = plain(*value, value->text(), ".-_");
      claim(*value, fmt::format(R"(the host "{}")", boost::to_lower_copy(member.host)));
    }
    member.files = read_folder(root, table, member.group, "files");
    member.state = read_folder(root, table, member.group, "state");
    if (is_within(member.state, member.files) || is_within(member.files, member.state))
      name.fail(R"("files" and "state" overlap, so users could reach the server's own files)");
    const std::optional<Setting> folders = table.find("folders");
    for (const Setting& each : folders ? folders->one_or_more() : std::vector<Setting>()) {
      const std::string& folder = member.folders.emplace_back(each.text());
      if (const std::string fault = fault_in_name(folder); !fault.empty())
        each.fail(R"(the folder "{}" {})", folder, fault);
      claim(each, fmt::format(R"(the folder "{}")", folded(all_.protocol, folder)));
    }
    return member;
  }

  Description all_;
  std::map<std::string, unsigned> claims_;  // What must be unique, and its line.
};

}  // namespace

const Member& Description::member(std::string_view group) const {
  const auto found = std::ranges::find(members, group, &Member::group);
  if (found != members.end()) return *found;
  std::vector<std::string_view> names;
  for (const Member& each : members) names.push_back(each.group);
  throw Error(R"(the namespace has no group "{}"; {})", group, config::suggest(group, names));
}

Description parse_description(std::string_view text, const Path& file) try {
  const toml::table root = toml::parse(text);
  const Path whole = absolute(file).lexically_normal();
  return Parser().parse(Setting(whole, "the file", root));
} catch (const toml::parse_error& error) {
  throw Error("{}:{}: this is not valid TOML (in UTF-8, with straight quotes): {}", file.string(),
              error.source().begin.line, error.description());
}

// A link's text has the folder's name, and in it a comma or a backslash would end that.
std::string fault_in_name(std::string_view folder) {
  constexpr size_t kLongestName = 255;
  if (folder.empty() || folder == "." || folder == ".." || folder.size() > kLongestName)
    return "is no name of a folder";
  if (folder == kReferrals) return "has a name that the namespace keeps for itself";
  if (folder.find('/') != std::string_view::npos) return "is not at the top of the share";
  const auto is_barred = [](unsigned char letter) {
    return letter < ' ' || std::strchr(",\\:", letter) != nullptr;
  };
  return std::ranges::any_of(folder, is_barred)
             ? "has a comma, a colon, a backslash or a control character, which no link can hold"
             : "";
}

// Samba takes two letters for one only if each is the other's case. Final sigma is the exception.
std::string folded(Protocol protocol, std::string name) {
  using boost::locale::conv::utf_to_utf;
  if (protocol != Protocol::kSmb) return name;
  static const std::locale unicode("C.UTF-8");
  std::wstring letters = utf_to_utf<wchar_t>(name);
  if (utf_to_utf<char>(letters) != name) return name;  // No client can spell it.
  for (wchar_t& letter : letters) {
    const wchar_t lower = letter == L'ς' ? L'σ' : std::tolower(letter, unicode);
    if (letter == L'ς' || std::toupper(lower, unicode) == letter) letter = lower;
  }
  return utf_to_utf<char>(letters);
}

}  // namespace understudy::shares
