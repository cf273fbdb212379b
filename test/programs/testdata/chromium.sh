echo '<body><script>let n = 0; for (let i = 0; i < 3e7; i++) n = (n * 31 + i) % 1000003; document.write(n)</script>' >page.html
for output in --dump-dom --screenshot; do
	chromium --headless --no-sandbox --disable-gpu $output page.html 2>/dev/null
done
sha256sum screenshot.png
gone() { ! pgrep 'chrom'; }
await gone
