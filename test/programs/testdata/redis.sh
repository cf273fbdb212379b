# The server is the same file as this tool, which comes without a system service.
(exec -a redis-server redis-check-rdb --appendonly yes --enable-debug-command yes --unixsocket redis >log) &
await redis-cli debug populate 100000
redis-cli info memory | grep -o mem_allocator:jemalloc
redis-cli blpop list 0 >popped &
waiter=$!
says() { redis-cli info | grep "^$1"; }
await says blocked_clients:1
midway
redis-cli -s redis rpush list item
wait $waiter
cat popped
for round in 1 2 3; do
	redis-cli bgrewriteaof >/dev/null
	redis-cli eval 'for i = 0, 20000 do redis.call("del", "key:" .. i * 5 + ARGV[1]) end' 0 $round >/dev/null
	redis-cli memory purge # jemalloc now counts on those pages being zero
	redis-cli setbit bits$round 30000000 1
	await says aof_rewrite_in_progress:0
done
redis-cli debug digest
redis-cli debug reload
redis-cli debug digest
redis-cli debug loadaof
redis-cli debug digest
redis-cli shutdown nosave
