# A `docker commit` was gone once its name was used again

**Id.** CN-3. **Found** by the independent check of afa1f0ce.

**How it showed.** Of three commits to one name, the first two ids were "No such image".

**Cause.** An image exists only under a name.

**Fix.** Every commit first gets a name of its own, `docker-commit-ID`, which Docker's clients see as no tag. An image that `tag` or `commit` is about to replace gets one too. `rmi` of the last tag removes it.

**Other ways.** Renaming only the image that is being replaced loses one of two commits that race.

**Cost.** `forkyard image rm NAME` leaves a commit under its other name. `rmi`, and a `tag` or `commit` that replaces an image, list all images.

**Test.** `test_an_image_outlasts_its_name`, in `test_docker.py`.
