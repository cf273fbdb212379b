fetch() {
	npm_source fastify@4.29.0 tap@16.3.10 simple-get@4.0.1 undici@5.28.4 split2@4.2.0 proxyquire@2.1.3 self-cert@2.0.0 \
		fastify-plugin@4.5.1 @sinonjs/fake-timers@11.3.1 form-data@4.0.1 h2url@0.2.0 http-errors@2.0.0 joi@17.13.3 yup@1.6.1 \
		fluent-json-schema@4.2.1 ajv-errors@3.0.0 ajv-i18n@4.2.0 ajv-merge-patch@5.0.1 send@0.18.0 JSONStream@1.3.5 concat-stream@2.0.0
}

run() { run_tap test/*.test.js test/{http2,https,internals,logger}/*.test.js; }
