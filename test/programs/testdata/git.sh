export GIT_{AUTHOR,COMMITTER}_{NAME=a,EMAIL=a@b,DATE='2020-01-01T00:00Z'}
git init -q origin
for part in json email asyncio xml; do
	cp -r /usr/lib/python3*/$part origin
	git -C origin add .
	git -C origin commit -qm $part
done
git clone -q file://$PWD/origin clone
cd clone
git checkout -qb other HEAD~2
sed -i s/self/this/ json/*.py
git commit -qam this
git rebase -q main
git gc -q --aggressive --prune=now
git fsck --no-dangling
git status --short
git rev-parse HEAD
git clean -qfdx
git grep -c this | sha256sum
