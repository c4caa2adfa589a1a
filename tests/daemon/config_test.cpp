#include "daemon/config/config.h"

#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

class ConfigTest : public FileTest {
 protected:
  ConfigTest() { EXPECT_TRUE(save_private_key(get_directory() / "a.key", generate_private_key())); }

  /// Loads three valid lines, followed by `text` from line 4.
  Result<RobotServiceConfig> load_robot(const std::string& text,
                                        std::vector<Setting> options = {}) const {
    if (text.find("path") == std::string::npos) {
      options.push_back({.name = "path", .text = "name=a"});
    }
    const auto path = write_file("robot.toml", "key = 'a.key'\nstate_dir = 'state'\ngateway = '" +
                                                   make_public_key() + "@host:7000'\n" + text);
    RobotServiceConfig config;
    return apply_settings(list_settings(config), options, path)
        .and_then([&] { return complete_config(config); })
        .map([&] { return config; });
  }
};

TEST_F(ConfigTest, ResolvesPathsAgainstTheDirectoryOfTheFile) {
  EXPECT_EQ(load_robot("").value().endpoint.state_directory, get_directory() / "state");
}

TEST_F(ConfigTest, ReadsChannelAsTableAndAsText) {
  for (const char* const text :
       {"[[channel]]\nid = 7\nlisten = '[::1]:5000'\npriority = 'high'\nlifetime_ms = 80.5",
        "channel = ['id=7, listen=[::1]:5000,priority=high,lifetime-ms=80.5']"}) {
    const ChannelConfig channel = load_robot(text).value().channels.at(0);
    EXPECT_EQ(channel.send_options.channel, 7);
    EXPECT_EQ(channel.send_options.priority, Priority::high);
    EXPECT_EQ(channel.send_options.lifetime, 80500us);
    EXPECT_EQ(to_string(channel.listen.value()), "[::1]:5000");
  }
}

TEST_F(ConfigTest, OptionReplacesAllValuesOfTheFile) {
  const auto config =
      load_robot("path = ['name=a', 'name=b']", {{.name = "path", .text = "name=c"}}).value();
  EXPECT_THAT(config.endpoint.paths, ElementsAre(testing::Field(&PathConfig::name, "c")));
}

TEST_F(ConfigTest, RejectsSettingsThatWorkOnNoHost) {
  const std::string zero_key = to_string(PublicKey{});
  const auto key_path = write_file("zero.key", "mpdgram-private-key:" + zero_key);
  EXPECT_FALSE(load_robot("channel = ['id=1,listen=0.0.0.0:5000', 'id=2,listen=127.0.0.1:5000']"));
  EXPECT_FALSE(load_robot("path = ['name=a,bind=127.0.0.1:4000', 'name=b,bind=127.0.0.1:4000']"));
  EXPECT_FALSE(load_robot("", {{.name = "gateway", .text = zero_key + "@host:7000"}}));
  EXPECT_FALSE(load_robot("", {{.name = "key", .text = key_path}}));
  EXPECT_FALSE(load_robot("", {{.name = "state_dir", .text = key_path / "state"}}));
}

TEST_F(ConfigTest, ConvertsUnits) {
  const auto config = load_robot("log_retention_days = 0.5\nclock_error_ms = 2").value();
  EXPECT_EQ(config.endpoint.log_retention, 12h);
  EXPECT_EQ(config.endpoint.policy.stated_clock_error, 2ms);
}

TEST_F(ConfigTest, ErrorNamesFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"profile = ", "robot.toml:4: "},
      {"\nproflie = 'economy'", "robot.toml:5: proflie: unknown key; expected one of: key,"},
      {"profile = 'fast'", "robot.toml:4: profile: unknown profile \"fast\""},
      {"profile = ['economy', 'resilient']", "robot.toml:4: profile: expected one value"},
      {"[profile]\nname = 1", "robot.toml:4: profile: expected a non-empty string"},
      {"weight = 65", "robot.toml:4: weight: expected an integer from 1 to 64, but found \"65\""},
      {std::string(3000, '.'), "robot.toml:4: too many dots"},
      {"weight = -1", "robot.toml:4: weight: expected an integer"},
      {"lease_ms = nan", "robot.toml:4: lease_ms: expected a number"},
      {"[[channel]]\nid = 255", "robot.toml:5: id: expected an integer from 0 to 254"},
      {"[[channel]]\nlisten = '127.0.0.1:1'", "robot.toml:4: channel: the key id is required"},
      {"[[channel]]\nid = 1", "robot.toml:4: channel: the key listen or forward is required"},
      {"channel = 'id=1,listen'", "robot.toml:4: channel: \"listen\" is not of the form KEY=VALUE"},
      {"channel = 'id=1,forward=0.0.0.0:1'", "forward: \"0.0.0.0:1\": a wildcard address"},
      {"channel = 'id=1,forward=127.0.0.1:0'", "the port of a destination must not be 0"},
      {"channel = 'id=1,listen=[::1]:1,forward=[::1]:1'", "listen and forward must differ"},
      {"channel = ['id=1,listen=[::1]:1',\n'id=1,listen=[::1]:2']", ":5: channel: id 1 is used"},
      {"channel = 'id=1,forward=[::1]:1,trust_network=true'",
       "trust_network: no longer exists: delete it"},
      {"path = ['name=a', 'name=a']", "robot.toml:4: path: the name \"a\" is used twice"},
      {"path = 'name=a,bind=wwan0'", "robot.toml:4: path: bind: \"wwan0\" is not an IP address"},
      {"path = 'name=a,device=sixteen-letters-'", "is longer than 15 characters"},
      {"capture = 'a.key'", "robot.toml:4: capture: would overwrite"},
      {"path = 'name=a,via=x:1,via=y:1'", "via has 2 relays for 1 gateways"}};
  for (const auto& [text, expected_error] : cases) {
    EXPECT_THAT(get_error(load_robot(text)), HasSubstr(expected_error)) << text;
  }
}

TEST_F(ConfigTest, RejectsRepeatedGatewayKey) {
  const Setting gateway{.name = "gateway", .text = make_public_key() + "@host:1"};
  EXPECT_THAT(get_error(load_robot("", {gateway, gateway})), HasSubstr("listed twice"));
}

TEST_F(ConfigTest, RejectsOwnKeyAsGatewayKey) {
  const PublicKey key = derive_public_key(load_private_key(get_directory() / "a.key").value());
  EXPECT_THAT(get_error(load_robot("", {{.name = "gateway", .text = to_string(key) + "@host:1"}})),
              HasSubstr("this host's own"));
}

TEST_F(ConfigTest, ErrorOmitsKeyGivenInsteadOfKeyFile) {
  EXPECT_EQ(
      get_error(load_robot("", {{.name = "key", .text = make_public_key(), .origin = "--key"}})),
      "--key: expected the path of a key file, but found a key");
}

TEST_F(ConfigTest, NamesMissingRequiredOption) {
  GatewayServiceConfig config;
  EXPECT_EQ(get_error(apply_settings(list_settings(config), {}, {})), "--key FILE is required");
}

}  // namespace
}  // namespace mpdgram::daemon
