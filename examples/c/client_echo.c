// A local client of any daemon. It echoes the datagrams of one channel, and prints lease changes.

#include <poll.h>
#include <stdio.h>
#include <stdlib.h>

#include <mpdgram/mpdgram.h>

static void echo_datagrams(mpdgram_endpoint* client) {
  mpdgram_datagram datagram = MPDGRAM_DATAGRAM_INIT;
  while (mpdgram_receive(client, &datagram) == MPDGRAM_OK) {
    mpdgram_send_options options = MPDGRAM_SEND_OPTIONS_INIT;
    options.channel = datagram.channel;
    mpdgram_send_result result;
    if (mpdgram_client_send(client, datagram.peer, datagram.payload.data, datagram.payload.size,
                            &options, &result) == MPDGRAM_REFUSED) {
      printf("refused: %s\n", mpdgram_get_refusal_reason_name(result.refusal_reason));
    }
  }
}

static void print_events(mpdgram_endpoint* client) {
  mpdgram_event event = MPDGRAM_EVENT_INIT;
  mpdgram_peer peer;
  while (mpdgram_poll_event(client, &event) == MPDGRAM_OK &&
         mpdgram_get_peer(client, event.peer, &peer) == MPDGRAM_OK) {
    if (event.type == MPDGRAM_EVENT_CONNECTED) {
      printf("%s: connected\n", peer.name);
    } else if (event.type == MPDGRAM_EVENT_RESET) {
      printf("%s: reset: %s\n", peer.name, mpdgram_get_reset_reason_name(event.reset_reason));
    } else if (event.type == MPDGRAM_EVENT_LEASE_CHANGE) {
      printf("lease holder: %s\n", event.operator_name[0] != '\0' ? event.operator_name : "none");
    }
  }
}

int main(int argc, char** argv) {
  char* end = NULL;
  const unsigned long number = argc == 3 ? strtoul(argv[2], &end, 10) : 0;
  if (end == NULL || end == argv[2] || *end != '\0' || number >= UINT8_MAX) {
    fprintf(stderr, "usage: client_echo STATE_DIRECTORY CHANNEL (0 to 254)\n");
    return 2;
  }
  const uint8_t channel = (uint8_t)number;
  mpdgram_client_config config = MPDGRAM_CLIENT_CONFIG_INIT;
  config.socket_path = argv[1];
  config.channels = &channel;
  config.channel_count = 1;
  mpdgram_endpoint* client = NULL;
  mpdgram_status status = mpdgram_open_client(&config, &client);
  while (status == MPDGRAM_OK) {
    echo_datagrams(client);
    print_events(client);
    fflush(stdout);
    struct pollfd request = {.fd = mpdgram_get_descriptor(client), .events = POLLIN};
    poll(&request, 1, -1);
    status = mpdgram_process(client);
  }
  fprintf(stderr, "%s\n", mpdgram_get_last_error());
  mpdgram_destroy(client);
  return 1;
}
