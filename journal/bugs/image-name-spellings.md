# `NAME:latest` ran, or built on, the wrong image

**Id.** CN-4. **Found** by the independent check of afa1f0ce.

**How it showed.** After `docker pull X:latest` and `image build -t X:latest`, `docker run` ran the pulled image. After `docker commit C Y:latest`, `FROM Y:latest` pulled.

**Cause.** Docker's layer wrote and preferred the short name, and builds took names as spelt.

**Fix.** For Docker's clients and in a `FROM`, a name means the image that was last given any of its spellings. `rmi` removes them all. `NAME:TAG@DIGEST` is one of `NAME@DIGEST`'s.

**Other ways.** One spelling in the ledger would hide one of two images that are stored under both.

**Cost.** Six reads of etcd for each such name.

**Test.** `test_a_name_means_one_image_however_it_is_spelt`, in `test_docker.py`.
