"""A DNS server that answers every A query with the same addresses."""

import socketserver
import threading

import dnslib


class NameServer(socketserver.UDPServer):
    def __init__(self, listen_address, addresses):
        super().__init__((listen_address, 53), None)
        self.addresses = addresses
        self.clients = []  # The source IP address of every query so far.
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def finish_request(self, request, client_address):
        self.clients.append(client_address[0])
        reply = dnslib.DNSRecord.parse(request[0]).reply()
        if reply.q.qtype == dnslib.QTYPE.A:
            for address in self.addresses:
                reply.add_answer(dnslib.RR(reply.q.qname, rdata=dnslib.A(address), ttl=1))
        self.socket.sendto(reply.pack(), client_address)

    def close(self):
        self.shutdown()
        self.server_close()
