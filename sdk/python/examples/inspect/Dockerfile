FROM base
WORKDIR /app
RUN echo "built $(cat /proc/sys/kernel/random/uuid)" >stamp
