# E2B's code interpreter, for Python only and without systemd. build.sh makes the context.
FROM base
WORKDIR /root
COPY wheels /wheels
COPY requirements.txt .
RUN python3 -m venv /opt/interpreter && /opt/interpreter/bin/pip install -q --no-index -f /wheels -r requirements.txt && rm -r /wheels
ENV PATH=/opt/interpreter/bin:$PATH
COPY template/server .server
# The server would insist on a JavaScript kernel.
RUN sed -i '/javascript_context = /,/javascript_context.id/d' .server/main.py
COPY template/jupyter_server_config.py .jupyter/
COPY template/ipython_kernel_config.py .ipython/profile_default/
COPY template/startup_scripts .ipython/profile_default/startup
COPY template/matplotlibrc .config/matplotlib/matplotlibrc
# The server would ask E2B's agent in the sandbox for variables, and we have none.
ENV E2B_LOCAL=true
CMD jupyter server --IdentityProvider.token= & \
    until curl -sf localhost:8888/api/status; do sleep 0.2; done; \
    cd .server && exec uvicorn main:app --host 0.0.0.0 --port 49999 --no-access-log --timeout-keep-alive 640
