node /guest/server.js
