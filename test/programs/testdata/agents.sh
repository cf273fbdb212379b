# sudo, and ssh-agent, which makes itself undumpable.
cat >as-user <<'SCRIPT'
cd
rm -f key*
ssh-keygen -qt ed25519 -N '' -f key -C key
ssh-add -q key
for i in $(seq 20); do
	ssh-add -T key.pub && sudo id -u
done
kill $SSH_AGENT_PID # or it would remove a later round's socket
while [ -e $SSH_AUTH_SOCK ]; do sleep 0.01; done
SCRIPT
sudo -u user ssh-agent -a $PWD/agent bash -e $PWD/as-user | uniq -c
