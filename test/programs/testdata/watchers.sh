mkdir tree
touch log
inotifywait -mr -e close_write --format %f tree >seen 2>ready &
node -e 'fs.watch("tree", (_, name) => console.log(name)); console.log(0)' >noticed &
tail -n +1 -f log >followed &
tail -n +1 -F -s 0.01 log >named &
await grep established ready
await grep 0 noticed
midway
for i in $(seq 200); do
	echo $i | tee tree/$i >>log
	sleep 0.002
done
for output in seen noticed followed named; do await grep 200 $output; done
kill $(jobs -p)
sha256sum seen followed named <(uniq noticed) | cut -c-64
