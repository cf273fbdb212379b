fetch() { npm_source resolve@1.22.10 tape@5.9.0 object-keys@1.1.1 semver@6.3.1 tmp@0.0.31 mkdirp@0.5.6 mv@2.1.1 rimraf@2.7.1 copy-dir@1.3.0 array.prototype.map@1.0.8; }

run() { run_tap test/*.js; }
