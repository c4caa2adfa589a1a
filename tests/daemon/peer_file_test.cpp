#include "daemon/config/peer_file.h"

#include <map>

#include "base/error.h"
#include "daemon/config/issuer_reloader.h"
#include "daemon/config/peer_reloader.h"
#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

using PeerFileTest = FileTest;

std::string make_line(const std::string& name) { return name + " " + make_public_key() + "\n"; }

TEST_F(PeerFileTest, AcceptsByteOrderMarkCrlfTabsAndComments) {
  const std::string key = make_public_key();
  const auto path = write_file("robots", "\xEF\xBB\xBF# fleet\r\n\r\n r-1\t " + key + " # new\r\n");
  EXPECT_THAT(load_peers(path, {}).value(), ElementsAre(Peer{"r-1", *parse_public_key(key)}));
}

TEST_F(PeerFileTest, RefusesIssuerKeysForWhichAnybodyCanSign) {
  for (const std::string key : {"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=",
                                "JuiVj8KyJ7BFw/SJ8u+Y8NXfrAXTxjM5sTgCiG1T/IU="}) {
    const std::string valid_line = make_line("valid");
    IssuerSettings settings{write_file("issuers", valid_line)};
    ASSERT_TRUE(load_issuers(settings, ""));
    IssuerReloader reloader{settings};
    write_file("issuers", fmt::format("{}weak {}\n", valid_line, key));
    reloader.poll_file(true, [] { ADD_FAILURE() << "the weak key is in use"; });
    EXPECT_THAT(reloader.get_error(), HasSubstr("not a valid public key for weak"));
    EXPECT_FALSE(load_issuers(settings, ""));
  }
}

TEST_F(PeerFileTest, AcceptsEmailAddresses) {
  for (const char* name : {"bob+night@example.com", "o'brien@example.ie", "a=b%c{}@example.com"}) {
    EXPECT_EQ(load_peers(write_file("robots", make_line(name)), {}).value().at(0).name, name);
  }
  for (const char* name :
       {"../a@example.com", "\"a\"@example.com", "a,b@example.com", "a@b=", "a="}) {
    EXPECT_FALSE(is_peer_name(name)) << name;
  }
}

TEST_F(PeerFileTest, SeparatesRobotAndOperatorWithOneName) {
  const auto peers =
      load_peers(write_file("robots", make_line("x")), write_file("operators", make_line("x")));
  EXPECT_EQ(get_qualified_name(peers.value().at(0)), "x");
  EXPECT_EQ(get_qualified_name(peers.value().at(1)), "operator/x");
}

TEST_F(PeerFileTest, ReadsSupervisorFieldOfOperatorsOnly) {
  const auto load_operators = [&](const std::string& text) {
    return load_peers(write_file("robots", ""), write_file("operators", text));
  };
  const std::string line = "x " + make_public_key() + " \tsupervisor\r\n";
  const auto peers = load_operators(line + make_line("supervisor")).value();
  EXPECT_EQ(peers.at(0).name, "x");
  EXPECT_EQ(peers.at(0).role, PeerRole::supervisor);
  EXPECT_EQ(peers.at(1).role, PeerRole::operator_station);
  EXPECT_THAT(get_error(load_operators(line + make_line("x"))), HasSubstr("already listed"));
  EXPECT_THAT(get_error(load_operators("x " + make_public_key() + " admin")),
              HasSubstr("operators:1: expected NAME PUBLIC_KEY, or NAME PUBLIC_KEY supervisor"));
  EXPECT_THAT(get_error(load_peers(write_file("robots", line), {})), HasSubstr("two fields"));
}

TEST_F(PeerFileTest, RejectsKeyWithBothRoles) {
  const std::string line = make_line("x");
  EXPECT_THAT(get_error(load_peers(write_file("robots", line), write_file("operators", line))),
              testing::ContainsRegex("operators:1: the key of x is already listed at .*robots:1"));
}

TEST_F(PeerFileTest, ErrorNamesFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"b\n", "robots:2: expected the two fields"},
      {make_line("b c"), "robots:2: expected the two fields"},
      {"b short\n", "robots:2: "},
      {make_line("a"), "robots:2: the name a is already listed"},
      {make_line("operator/alice"), "robots:2: the name \"operator/alice\" must have"},
      {make_line("\x1b[2J"), R"(robots:2: the name "\x1b[2J" must have)"},
      {make_line(std::string(kMaxPeerNameSize + 1, 'x')), "must have 1 to 64"}};
  for (const auto& [line, expected_error] : cases) {
    EXPECT_THAT(get_error(load_peers(write_file("robots", make_line("a") + line), {})),
                HasSubstr(expected_error));
  }
}

class PeerReloaderTest : public FileTest {
 protected:
  static Result<void> limit_peer_count(const std::vector<Peer>& peers) {
    return peers.size() <= 2 ? Result<void>{} : make_error("too many peers");
  }

  /// Returns the number of peers after a reload, or nothing if the list stays.
  std::optional<std::size_t> poll_peer_count(bool is_requested = false) {
    const auto peers = reloader.poll_peers(is_requested);
    return peers ? std::optional{peers->size()} : std::nullopt;
  }

  std::string first_line = make_line("a");
  std::filesystem::path path = write_file("robots", first_line);
  PeerReloader reloader{path, {}, load_peers(path, {}).value(), limit_peer_count};
};

TEST_F(PeerReloaderTest, WaitsUntilFileStopsChanging) {
  write_file("robots", make_line("b"));
  EXPECT_EQ(poll_peer_count(), std::nullopt);
  write_file("robots", make_line("b") + make_line("c"));
  EXPECT_EQ(poll_peer_count(), std::nullopt);
  EXPECT_EQ(poll_peer_count(), 2);
  EXPECT_EQ(poll_peer_count(), std::nullopt);
}

TEST_F(PeerReloaderTest, AppendsPostponeNoRemoval) {
  std::string robots_text = make_line("a");
  const auto operators_path = write_file("operators", make_line("x"));
  write_file("robots", robots_text + make_line("removed"));
  PeerReloader both{path, operators_path, load_peers(path, operators_path).value(),
                    [](const auto& /*peers*/) { return Result<void>{}; }};
  write_file("operators", "");
  const auto append_and_poll = [&](const std::string& name) {
    robots_text += make_line(name);
    write_file("robots", robots_text + "incomplete");
    std::string names;
    for (const Peer& peer : both.poll_peers(false).value_or(std::vector<Peer>{})) {
      names += peer.name + " ";
    }
    return names;
  };
  EXPECT_EQ(append_and_poll("b"), "");
  EXPECT_EQ(append_and_poll("c"), "a removed ");
  EXPECT_EQ(append_and_poll("d"), "");
  EXPECT_EQ(append_and_poll("e"), "a b ");
  std::string names;
  for (const char* name : {"f", "g", "h", "i"}) {
    names += append_and_poll(name);
  }
  EXPECT_NE(names.find("a b c d e "), std::string::npos) << names;
}

TEST_F(PeerReloaderTest, ChangingFileWithoutFinalLineBreakKeepsItsLastKey) {
  std::string text = first_line.substr(0, first_line.size() - 1);
  PeerReloader unlimited{
      path, {}, load_peers(path, {}).value(), [](const auto& /*peers*/) { return Result<void>{}; }};
  std::vector<Peer> peers;
  for (int index = 0; index < 2 * PeerFileWatcher::kMinPollCount; ++index) {
    text.insert(0, make_line("r" + std::to_string(index)));
    rename(write_file("next", text), path);
    peers = unlimited.poll_peers(false).value_or(peers);
  }
  EXPECT_THAT(peers, testing::Contains(testing::Field(&Peer::name, "a")));
}

TEST_F(PeerReloaderTest, SlowRewriteRevokesNobody) {
  std::string text;
  for (char name = 'a'; name <= 'z'; ++name) {
    text += make_line({name});
  }
  write_file("robots", text);
  PeerReloader rewritten{
      path, {}, load_peers(path, {}).value(), [](const auto& /*peers*/) { return Result<void>{}; }};
  for (std::size_t size = 0; size < text.size() + 200; size += 60) {
    write_file("robots", text.substr(0, size));
    EXPECT_EQ(rewritten.poll_peers(false), std::nullopt);
  }
}

TEST_F(PeerReloaderTest, SlowRewriteThatStartsWithNewKeysRevokesNobody) {
  ASSERT_EQ(poll_peer_count(true), std::nullopt);
  std::string text = make_line("new");
  for (int index = 0; index < 10; ++index) {
    write_file("robots", text += "# more\n");
    EXPECT_EQ(poll_peer_count(), std::nullopt);
  }
}

TEST_F(PeerReloaderTest, RemovalsPostponeNoRemoval) {
  std::string text;
  for (char name = 'a'; name <= 'j'; ++name) {
    text += make_line({name});
  }
  write_file("robots", text);
  PeerReloader edited{
      path, {}, load_peers(path, {}).value(), [](const auto& /*peers*/) { return Result<void>{}; }};
  std::optional<std::vector<Peer>> peers;
  for (int index = 0; index < 4; ++index) {
    write_file("robots", text.erase(0, text.find('\n') + 1));
    peers = edited.poll_peers(false);
  }
  EXPECT_EQ(peers.value_or(std::vector<Peer>{}).size(), 9U);
}

TEST_F(PeerReloaderTest, RetriesAfterTransientFailure) {
  Result<void> result = make_error("too many open files");
  PeerReloader limited{
      path, {}, load_peers(path, {}).value(), [&](const auto& /*peers*/) { return result; }};
  write_file("robots", first_line + make_line("b"));
  ASSERT_FALSE(limited.poll_peers(true));
  result = {};
  EXPECT_TRUE(limited.poll_peers(false));
  EXPECT_THAT(limited.get_error(), IsEmpty());
}

TEST_F(PeerReloaderTest, AppliesEmptyFileOnlyOnRequest) {
  write_file("robots", "");
  EXPECT_EQ(poll_peer_count(), std::nullopt);
  EXPECT_EQ(poll_peer_count(), std::nullopt);
  EXPECT_THAT(reloader.get_error(), HasSubstr("the file is empty"));
  EXPECT_EQ(poll_peer_count(true), 0);
  EXPECT_THAT(reloader.get_error(), IsEmpty());
}

TEST_F(PeerReloaderTest, KeepsPeersIfFileIsMissing) {
  std::filesystem::remove(path);
  EXPECT_EQ(poll_peer_count(true), std::nullopt);
  EXPECT_THAT(reloader.get_error(), HasSubstr("cannot read the file"));
}

TEST_F(PeerReloaderTest, KeepsPeersIfValidatorFails) {
  write_file("robots", first_line + make_line("b") + make_line("c"));
  EXPECT_EQ(poll_peer_count(true), std::nullopt);
  EXPECT_EQ(reloader.get_error(), "no key is added: too many peers");
}

TEST_F(PeerReloaderTest, RemovesPeersIfValidatorFails) {
  write_file("robots", make_line("b") + make_line("c") + make_line("d"));
  EXPECT_EQ(poll_peer_count(true), 0);
}

/// The gateway starts with the robots a to l and the operators x and y.
class InvalidPeerFileTest : public FileTest {
 protected:
  InvalidPeerFileTest() {
    for (const char name : std::string_view{"abcdefghijklxy"}) {
      lines[name] = make_line({name});
    }
    const auto robots_path = write_file("robots", join_lines(kRobots));
    const auto operators_path = write_file("operators", join_lines("xy"));
    peers = load_peers(robots_path, operators_path).value();
    reloader.emplace(robots_path, operators_path, peers,
                     [](const auto& /*peers*/) { return Result<void>{}; });
  }

  std::string join_lines(std::string_view names) {
    std::string text;
    for (const char name : names) {
      text += lines.at(name);
    }
    return text;
  }

  std::string get_key(char name) { return lines.at(name).substr(2, lines.at(name).size() - 3); }

  /// Writes the file, and returns the concatenated names of the peers that are then in use.
  std::string reload_file(const std::string& file_name, const std::string& text) {
    write_file(file_name, text);
    for (int poll_index = 0; poll_index < 2; ++poll_index) {
      peers = reloader->poll_peers(false).value_or(peers);
    }
    std::string names;
    for (const Peer& peer : peers) {
      names += peer.name;
    }
    return names;
  }

  static constexpr std::string_view kRobots = "abcdefghijkl";
  std::map<char, std::string> lines;
  std::vector<Peer> peers;
  std::optional<PeerReloader> reloader;
};

TEST_F(InvalidPeerFileTest, RemovalAppliesBesideInvalidLineAtAnyPosition) {
  const std::string key = make_public_key();
  const std::string kept = lines['x'];
  const std::vector<std::string> texts{"z " + key + "?\n" + kept,
                                       kept + "z " + key + "?\n",
                                       kept + "z " + key + "?",
                                       kept + "z/z " + key,
                                       kept + "z \n",
                                       kept + "z " + key.substr(0, 43) + "\n",
                                       kept + "z " + key + " admin",
                                       kept + kept,
                                       kept + "z " + get_key('a') + "\n",
                                       "x \n"};
  for (const std::string& text : texts) {
    ASSERT_EQ(reload_file("operators", join_lines("xy")), "abcdefghijklxy");
    ASSERT_THAT(reloader->get_error(), IsEmpty());
    EXPECT_EQ(reload_file("operators", text), "abcdefghijklx") << text;
    EXPECT_THAT(reloader->get_error(), HasSubstr("operators:"));
  }
  EXPECT_EQ(reload_file("operators", "z " + key + "?\n"), kRobots);
}

TEST_F(InvalidPeerFileTest, LargeRemovalAndAdditionApplyBesideMistypedKey) {
  EXPECT_EQ(reload_file("robots", lines['a'] + make_line("m") + "n ?" + make_public_key() + "\n"),
            "amxy");
}

TEST_F(InvalidPeerFileTest, InvalidLineKeepsItsPreviousEntry) {
  const std::vector<Peer> expected_peers = peers;
  for (const std::string& line :
       {"x ?" + get_key('x').substr(1), "x/ " + get_key('x'), "x," + get_key('x') + ",",
        "x " + get_key('x') + " admin", std::string{"x"}, "x " + get_key('y')}) {
    reload_file("operators", line + "\n" + lines['y']);
    EXPECT_EQ(peers, expected_peers) << line;
    EXPECT_THAT(reloader->get_error(),
                testing::ContainsRegex("operators:1: .*; the previous entry of x stays$"));
  }
  EXPECT_EQ(reload_file("operators", lines['y']), "abcdefghijkly");
  EXPECT_THAT(reloader->get_error(), IsEmpty());
}

TEST_F(InvalidPeerFileTest, NewLineDoesNotDisplaceUnchangedLine) {
  const std::vector<Peer> expected_peers = peers;
  reload_file("robots", make_line("a") + "m " + get_key('x') + "\n" + join_lines(kRobots));
  EXPECT_EQ(peers, expected_peers);
}

TEST_F(InvalidPeerFileTest, FileThatEndsWithinAnyLineRevokesNobody) {
  const std::string text = join_lines("lkjihgfedcba");
  for (std::size_t size = 1; size < text.size() - lines['a'].size(); ++size) {
    if (text[size] != '\n' && text[size - 1] != '\n') {
      ASSERT_EQ(reload_file("robots", text.substr(0, size)), "abcdefghijklxy") << size;
      ASSERT_THAT(reloader->get_error(), HasSubstr("may be truncated"));
    }
  }
  EXPECT_EQ(reload_file("operators", "x " + get_key('x') + " superv"), "abcdefghijklxy");
}

TEST_F(InvalidPeerFileTest, FileThatEndsBeforeRoleMakesNoObserverDriver) {
  const std::string entry = "x " + get_key('x');
  ASSERT_EQ(reload_file("operators", entry + " observer\n" + lines['y']), "abcdefghijklxy");
  for (const std::string& text :
       {entry, entry + " ", lines['y'] + entry, lines['y'] + entry + "\t", "z " + get_key('x')}) {
    ASSERT_EQ(reload_file("operators", text).size(), kRobots.size() + 2) << text;
    EXPECT_THAT(reloader->get_error(), HasSubstr("may end before its role"));
    EXPECT_EQ(std::ranges::count(peers, PeerRole::observer, &Peer::role), 1);
  }
  EXPECT_EQ(reload_file("operators", entry + "\ny " + get_key('y')), "abcdefghijklxy");
  EXPECT_EQ(std::ranges::count(peers, PeerRole::observer, &Peer::role), 0);
  EXPECT_EQ(reloader->get_error(), "");
}

TEST_F(InvalidPeerFileTest, FileWithEmptyRolesAndWithoutFinalLineBreakApplies) {
  const std::string entry = "x " + get_key('x') + " ";
  EXPECT_EQ(reload_file("operators", entry), "abcdefghijklx");
  EXPECT_EQ(reloader->get_error(), "");
  EXPECT_TRUE(
      load_peers(write_file("robots", join_lines(kRobots)), write_file("operators", entry)));
}

TEST_F(InvalidPeerFileTest, NewEntryThatMayLackItsRoleWaitsAndBlocksNoRemoval) {
  const std::string text = "x " + get_key('x') + "\nz " + make_public_key() + " ";
  EXPECT_EQ(reload_file("operators", text), "abcdefghijklx");
  EXPECT_THAT(reloader->get_error(), HasSubstr("may end before its role"));
  EXPECT_EQ(reload_file("operators", text + "\n"), "abcdefghijklxz");
}

TEST_F(InvalidPeerFileTest, ErrorMessageOfGeneratorRevokesNobody) {
  EXPECT_EQ(reload_file("robots", join_lines("abcdef") + "ERROR: connection lost\n"),
            "abcdefghijklxy");
  EXPECT_EQ(reload_file("operators", "<h1>502 Bad Gateway</h1>\n"), "abcdefghijklxy");
}

TEST_F(InvalidPeerFileTest, UnusableRobotsFileBlocksNoRemovalOfOperator) {
  write_file("robots", "");
  EXPECT_EQ(reload_file("operators", lines['x']), "abcdefghijklx");
  write_file("robots", std::string(1, '\0'));
  EXPECT_EQ(reload_file("operators", ""), kRobots);
  EXPECT_THAT(reloader->get_error(), HasSubstr("NUL bytes"));
}

}  // namespace
}  // namespace mpdgram::daemon
