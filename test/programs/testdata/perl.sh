# remove_tree compares each directory's device and inode numbers before and after entering it.
perl -MFile::Path=make_path,remove_tree -e 'for (1..40) { make_path(map "tree/$_/a/b", 1..30); print remove_tree("tree"), "\n" }' | uniq
