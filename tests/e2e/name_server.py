"""A DNS server that answers every A query with the same addresses."""

import contextlib
import socket
import socketserver
import threading

import dnslib


class NameServer(socketserver.UDPServer):
    def __init__(self, listen_address, addresses):
        *_, address = socket.getaddrinfo(listen_address, 53, type=socket.SOCK_DGRAM)[0]
        self.address_family = socket.AF_INET6 if ":" in listen_address else socket.AF_INET
        super().__init__(address, None)
        self.delay_s = 0
        self.addresses = addresses
        self.clients = []  # The source IP address of every query so far.
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def finish_request(self, request, client_address):
        self.clients.append(client_address[0])
        reply = dnslib.DNSRecord.parse(request[0]).reply()
        if reply.q.qtype == dnslib.QTYPE.A:
            for address in self.addresses:
                reply.add_answer(dnslib.RR(reply.q.qname, rdata=dnslib.A(address), ttl=1))
        threading.Timer(self.delay_s, self.send_reply, [reply.pack(), client_address]).start()

    def send_reply(self, payload, client_address):
        with contextlib.suppress(OSError):  # The server may have been closed.
            self.socket.sendto(payload, client_address)

    def close(self):
        self.shutdown()
        self.server_close()
