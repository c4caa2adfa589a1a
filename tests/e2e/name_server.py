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
        self.truncates_answers = False
        self.clients = []  # The source IP address of every query so far.
        self.tcp_listener = socket.create_server(address, family=self.address_family)
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def finish_request(self, request, client_address):
        self.clients.append(client_address[0])
        reply = self.make_reply(request[0])
        if self.truncates_answers:
            reply = reply.truncate()
            reply.add_question(dnslib.DNSRecord.parse(request[0]).q)
        threading.Timer(self.delay_s, self.send_reply, [reply.pack(), client_address]).start()

    def make_reply(self, query: bytes) -> dnslib.DNSRecord:
        reply = dnslib.DNSRecord.parse(query).reply()
        if reply.q.qtype == dnslib.QTYPE.A:
            for address in self.addresses:
                reply.add_answer(dnslib.RR(reply.q.qname, rdata=dnslib.A(address), ttl=1))
        return reply

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):  # Raised by close_tcp_port.
            while True:
                connection, _ = self.tcp_listener.accept()
                threading.Thread(target=self.answer_over_tcp, args=[connection],
                                 daemon=True).start()

    def answer_over_tcp(self, connection: socket.socket) -> None:
        with connection, connection.makefile("rb") as stream, contextlib.suppress(OSError):
            while size_field := stream.read(2):
                reply = self.make_reply(stream.read(int.from_bytes(size_field, "big"))).pack()
                connection.sendall(len(reply).to_bytes(2, "big") + reply)

    def close_tcp_port(self) -> None:
        with contextlib.suppress(OSError):  # The port may be closed already.
            self.tcp_listener.shutdown(socket.SHUT_RDWR)
        self.tcp_listener.close()

    def send_reply(self, payload, client_address):
        with contextlib.suppress(OSError):  # The server may have been closed.
            self.socket.sendto(payload, client_address)

    def close(self):
        self.close_tcp_port()
        self.shutdown()
        self.server_close()
