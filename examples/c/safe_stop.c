// A robot that moves only while fresh commands arrive. It stops when its link is lost, when its
// connection is reset, and when the operator falls silent on a working link. A planned move to
// another gateway does not stop it.

#include <poll.h>
#include <stdio.h>
#include <stdlib.h>

#include <mpdgram/mpdgram.h>

static const uint8_t kCommandChannel = 0;
static const int64_t kCommandTimeoutNs = 200000000;
static const int kPollTimeoutMs = 10;

typedef struct Motors {
  bool is_moving;
  int64_t stop_time_ns;
} Motors;

/// Returns `status`, or prints the error and ends the process if it is negative.
static mpdgram_status check_status(mpdgram_status status) {
  if (status < 0) {
    fprintf(stderr, "%s\n", mpdgram_get_last_error());
    exit(EXIT_FAILURE);
  }
  return status;
}

static mpdgram_endpoint* open_robot(char** arguments) {
  mpdgram_private_key private_key;
  check_status(mpdgram_load_private_key(arguments[1], &private_key));
  mpdgram_gateway_address gateway = {.address = arguments[4]};
  check_status(mpdgram_parse_public_key(arguments[3], &gateway.public_key));
  mpdgram_path_config path = MPDGRAM_PATH_CONFIG_INIT;
  path.name = "modem";
  path.device = arguments[5];  // With "wwan*", a path per modem.

  mpdgram_robot_config config = MPDGRAM_ROBOT_CONFIG_INIT;
  config.private_key = &private_key;
  config.state_directory = arguments[2];
  config.gateways = &gateway;
  config.gateway_count = 1;
  config.paths = &path;
  config.path_count = 1;
  mpdgram_endpoint* robot = NULL;
  check_status(mpdgram_open_robot(&config, &robot));
  return robot;
}

static void stop_motors(Motors* motors, const char* reason) {
  if (motors->is_moving) {
    motors->is_moving = false;
    printf("stopped: %s\n", reason);
  }
}

static void apply_commands(mpdgram_endpoint* robot, Motors* motors) {
  mpdgram_datagram command = MPDGRAM_DATAGRAM_INIT;
  while (check_status(mpdgram_receive(robot, &command)) == MPDGRAM_OK) {
    if (command.channel != kCommandChannel) {
      continue;
    }
    if (!motors->is_moving) {
      printf("moving: %.*s\n", (int)command.payload.size, (const char*)command.payload.data);
    }
    motors->is_moving = true;
    // The timeout starts when the operator issued the command, not when it arrived.
    motors->stop_time_ns = mpdgram_get_time(robot) - command.age_bound_ns + kCommandTimeoutNs;
  }
}

static void handle_events(mpdgram_endpoint* robot, Motors* motors) {
  mpdgram_event event = MPDGRAM_EVENT_INIT;
  while (check_status(mpdgram_poll_event(robot, &event)) == MPDGRAM_OK) {
    if (event.type == MPDGRAM_EVENT_RESET && !event.is_planned_move) {
      stop_motors(motors, mpdgram_get_reset_reason_name(event.reset_reason));
    } else if (event.type == MPDGRAM_EVENT_REACHABILITY && !event.is_reachable) {
      stop_motors(motors, "unreachable");
    }
  }
}

int main(int argc, char** argv) {
  if (argc != 6) {
    fputs("usage: safe_stop KEY_FILE STATE_DIRECTORY GATEWAY_KEY HOST:PORT DEVICES\n", stderr);
    return 2;
  }
  setvbuf(stdout, NULL, _IOLBF, 0);
  mpdgram_endpoint* robot = open_robot(argv);
  Motors motors = {.is_moving = false};
  while (true) {
    struct pollfd request = {.fd = mpdgram_get_descriptor(robot), .events = POLLIN};
    poll(&request, 1, kPollTimeoutMs);
    check_status(mpdgram_process(robot));
    apply_commands(robot, &motors);
    handle_events(robot, &motors);
    if (mpdgram_get_time(robot) >= motors.stop_time_ns) {
      stop_motors(&motors, "command_timeout");
    }
  }
}
