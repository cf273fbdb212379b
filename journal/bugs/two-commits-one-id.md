# `docker rmi` of one commit deleted another

**Ids.** CY-4, CY-7. **Found** by the check of 81adfa8a.

**How it showed.** A paused container was committed twice, and removing the name of one commit deleted both. An image with two tags was listed twice.

**Cause.** An id covered only state and settings, so both commits were one image. Listings showed each name as an image.

**Fix.** A commit notes its snapshot's id in the image's `Spec.image`, which no image used, and its id covers that. Listings and inspections gather names by id.

**Cost.** An inspection lists all images, unless it follows a listing on the same connection. Earlier commits keep their ids. During an upgrade, an old gateway shows a new commit under another id.

**Test.** `test_two_commits_of_one_state_are_two_images` and `test_an_image_shows_once_with_all_its_tags`, in `test_docker_edges.py`. The check's own script was not kept, and so not run again.
