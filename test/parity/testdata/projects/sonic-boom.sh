fetch() { npm_source sonic-boom@4.2.0 tap@16.3.10 proxyquire@2.1.3 @sinonjs/fake-timers@11.3.1; }

run() { run_tap test/*.test.js; }
