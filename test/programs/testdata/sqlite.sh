python3 /guest/ledger.py &
await test -e inside
midway
touch onward
wait $!
