export PYDEVD_DISABLE_FILE_VALIDATION=1
jupyter-notebook --allow-root --no-browser --ip 127.0.0.1 --NotebookApp.token= --NotebookApp.disable_check_xsrf=True &>log &
api() { curl -fsS 127.0.0.1:8888/api/"$@"; }
await api status
api kernels -X POST >/dev/null
midway
for i in $(seq 10); do
	api contents/$i.txt -X PUT -d '{"type": "file", "format": "text", "content": "'$i'"}' >/dev/null
done
cat *.txt
python3 -c '
import jupyter_client, os
client = jupyter_client.BlockingKernelClient(connection_file=jupyter_client.find_connection_file())
client.load_connection_file()
print(client.execute("", user_expressions={"n": "6 * 7"}, reply=True)["content"]["user_expressions"], flush=True)
os._exit(0)'
api shutdown -X POST
