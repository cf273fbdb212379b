// Holds one page open in Chromium. A request types its text into the page's form, and is answered with what the page then lists.
const http = require("node:http");
const { chromium } = require("playwright-core");

(async () => {
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
  const page = await browser.newPage();
  page.setDefaultTimeout(0);
  await page.setContent(`<input id=text><button onclick="list.append(Object.assign(document.createElement('li'), {textContent: text.value}))">Add</button><ul id=list></ul>`);
  http.createServer(async (request, response) => {
    if (request.url === "/screenshot") {
      const png = await page.screenshot();
      return response.end(`${png.readUInt32BE(16)}x${png.readUInt32BE(20)}`);
    }
    await page.fill("#text", request.url.slice(1));
    await page.click("button");
    response.end((await page.locator("li").allTextContents()).join("\n"));
  }).listen(8000, "127.0.0.1");
})();
