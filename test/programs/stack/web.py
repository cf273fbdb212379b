"""Each connection of a client has its own with PostgreSQL and with Redis, and neither is ever made again."""

import ctypes
import http.server
import json
import socket

pq = ctypes.CDLL("libpq.so.5")
pq.PQconnectdb.restype = pq.PQexec.restype = ctypes.c_void_p
pq.PQgetvalue.restype = pq.PQerrorMessage.restype = ctypes.c_char_p


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def setup(self):
        super().setup()
        self.db = ctypes.c_void_p(pq.PQconnectdb(b"host=db user=postgres sslmode=disable"))
        self.cache = socket.create_connection(("cache", 6379)).makefile("rwb")

    def finish(self):
        pq.PQfinish(self.db)
        self.cache.close()
        super().finish()

    def sql(self, text):
        result = ctypes.c_void_p(pq.PQexec(self.db, text.encode()))
        assert pq.PQntuples(result) == 1, pq.PQerrorMessage(self.db)
        value = pq.PQgetvalue(result, 0, 0).decode()
        pq.PQclear(result)
        return value

    def redis(self, *words):
        self.cache.write("".join([f"*{len(words)}\r\n", *(f"${len(word)}\r\n{word}\r\n" for word in words)]).encode())
        self.cache.flush()
        line = self.cache.readline().decode().strip()
        return self.cache.readline().decode().strip() if line.startswith("$") and line != "$-1" else line[1:]

    def answer(self, **fields):
        body = json.dumps(fields).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        self.answer(rows=self.sql("select count(*) from visits"), cache=self.redis("PING"))

    def do_POST(self):
        client, page = self.path[1:], self.rfile.read(int(self.headers["Content-Length"])).decode()
        n = f"(select coalesce(max(n), 0) + 1 from visits where client = '{client}')"
        self.answer(
            in_db=self.sql(f"insert into visits values ('{client}', {n}, '{page}') returning n || ' ' || page"),
            in_cache=self.redis("INCR", client),
            last_page=self.redis("GETSET", f"page {client}", page),
            connections=[self.sql("select pg_backend_pid()"), self.redis("CLIENT", "ID")],
        )

    def log_message(self, *_):
        pass


http.server.ThreadingHTTPServer(("", 8000), Handler).serve_forever()
