# Images, variables and includes of a compose file were silently misread

**Ids.** CMP-4, CMP-5, CMP-6. **Found by** the check of 8c5bf625.

**How it showed.** A service whose `image` another service builds ran some other image of that name (CMP-4). Five kinds of variable got other values than Compose gives
them (CMP-5). A file that amended an included service built the wrong directory, and lost its `!override` and `!reset` (CMP-6).

**Cause.** The name of a built image was dropped. Files of variables were read without the service's `environment` and without the check for unset names, the project's
name was fixed, and the clients split names at dots and dashes. Each included file is loaded by itself, which fills in defaults and uses up tags before the merge.

**Fix.** Such a service gets the other's build, and a Dockerfile that uses the name is refused. Variables are read as Compose reads them, and an unset one is refused in
every file. The two amendments that cannot be merged rightly are refused by name. The library would merge them rightly only if it read the includes itself, from the
gateway's disk.
The first check for unset variables also refused `${X:+--flag=$X}`, where the name is in a branch that is not taken (XCL-6).
A Dockerfile that names the image through an `ARG` is not noticed.

**Test.** `TestNothingIsSilentlyMisread`.

**Cost.** Where a service has both `build` and `image`, the client also sends the Dockerfiles.
