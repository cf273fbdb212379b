# A web application, its database and its cache, and a client that keeps them busy. The image has PostgreSQL and Redis.
services:
  db:
    build: .
    command: /stack/postgres.sh
    user: nobody
    volumes: [data:/srv/data]
    shm_size: 256m
    healthcheck: {test: "/usr/lib/postgresql/*/bin/pg_isready -h db", interval: 5s, retries: 120}
  cache:
    build: .
    # The server is the same file as this tool, which comes without a system service.
    command: [bash, -c, "exec -a redis-server redis-check-rdb --protected-mode no --dir /tmp --appendonly yes"]
    healthcheck: {test: redis-cli ping, interval: 5s, retries: 120}
  web:
    build: .
    command: python3 /stack/web.py
    depends_on:
      db: {condition: service_healthy}
      cache: {condition: service_healthy}
    healthcheck: {test: "curl -sf web:8000/ready", interval: 5s, retries: 120}
  main:
    build: .
    command: sleep infinity
    depends_on:
      web: {condition: service_healthy}
volumes:
  data:
