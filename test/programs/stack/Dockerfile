FROM servers
RUN install -d -o nobody -m 700 /srv/data
COPY . /stack
