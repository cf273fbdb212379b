fetch() { npm_source tar-fs@2.1.1 tape@4.17.0 rimraf@2.7.1; }

run() { run_tap test/index.js; }
