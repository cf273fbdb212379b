export SCREENDIR=$PWD/sockets
seq -f line%g 5000 >text
screen -dmS pager less text
keys() { screen -S pager -X stuff "$1"; }
shows() { screen -S pager -X hardcopy page && grep -x "$1" page; }
await shows line1
midway
for i in $(seq 100 100 2000); do
	keys ${i}g
	await shows line$i
done
keys q
gone() { ! pgrep -i screen; }
await gone
echo paged
