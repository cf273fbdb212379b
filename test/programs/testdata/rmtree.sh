# It compares each directory's device and inode numbers before and after opening it.
python3 -c '
import os, shutil
for _ in range(2000):
    os.makedirs("a/b")
    shutil.rmtree("a")'
