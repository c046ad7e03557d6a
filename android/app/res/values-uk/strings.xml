<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="channel">Копіювання записів</string>
  <string name="copying">Lifeboat копіює записи</string>
  <string name="restricted">Lifeboat може не копіювати, коли телефон заблоковано. Торкніться тут і дозвольте роботу у фоновому режимі.</string>
  <string name="starting">Запуск…</string>
  <string name="failed">Lifeboat зупинився й запускається знову. Якщо це не зникає, повідомте відповідального за сервер.</string>
  <string name="no_key">Android не надає ключ до записів цього телефона. Перезапустіть телефон. Не видаляйте застосунок.</string>
  <string name="no_app">На цьому телефоні немає застосунку для цього.</string>
  <string name="saved">Файл збережено.</string>
  <string name="not_saved">Файл НЕ збережено.</string>
</resources>
